# A review of the tests that changed with revocation lists, unheard radios and the shorter manual

The reader is a model that wrote none of these changes. It read each change to a test, a judge or a promise from `db3dfdd8` on, and the changes to the product for wrong answers. A verdict comes from reading alone, unless it names a run.

## Refused

| Change | Why | Outcome |
| --- | --- | --- |
| `3804d2d4`: the GPS's polls are counted for 48 s | Its arithmetic takes the polls for coin tosses. It failed in a run with a slower disk, and the longer run makes it easier for the bug to pass | replaced ([4200](bugs/4200-chance-in-the-real-time-tests.md)) |
| `441ad497`: the shorter manual | `promises.md` changed by one link, and every doubt is still listed. But `security.md` excused any crew that had just started for serving a revoked radio, and no longer said what a crew does with the names in an order. Four statements had lost a condition, such as that a thief's cancellation is undone only for those who had the news. Seven facts were gone, such as that `post revoke --stale` voids what only the unheard units hold | mended in `8e0005e8` |

## Accepted

| Change | Verdict |
| --- | --- |
| `db3dfdd8`, `3eb23f53`, and the browser's part of `3804d2d4` | They add a wait, a test and other ports. No assertion changed |
| `6e8da12b`: lists of the gone | Two expected failures became ordinary tests with the same assertions. A division now holds 1 change where it held 22, which is stricter. A list restates just the ids that its retirements take. Posts still keep every move, which moves from 3302 to 216 |
| `15e31f71`: a rate such as `1.000` | It adds a test, and refuses more |
| `77728cf0`: lists of revoked radios on each copy of an order | Three expected failures became ordinary tests, unchanged. **One promise is weaker:** a captured relay that is first with an order can keep it from an honest radio until another copy comes, or for a minute of contact. Before, that held only at a repeater. `security.md` and the known issues now say so |
| `f27b3c0c`, `4fb87e73`: `via` in pages, and unheard radios | Two expected failures became ordinary tests with the same minute. **One promise is weaker:** a radio now shares records with radios of any division, and relies on having been sent their revocations. `security.md` says so |
| `805d4b56`, `ac00181d`, `578d68a4` | They add four expected failures, all in virtual time, and stop a spin |
| `be38bf8f`, `ccebdc51`, `cd2992e5` | They add tests or assertions. The test of `ccebdc51` edits a row into the old form, and runs no old disk |
| the wait in `a_radio_that_is_off_is_ordered_once_and_a_later_roster_takes_that_back` | Read by another model than its author. The plan must still become empty, and a receipt is not promised to come after the record of the move |
| `94c846c1`, `77db2960`: the browser's tests | Waits replace single reads, and two tests no longer depend on the clock. What they assert is the same |
| `206b9924`, `141aa2db` | The checker is stricter about a leader's account, and the product now does what it already asked of a retired radio |
| `2be22bd2`: `maybe_unseen` | **The checker is looser,** with cause: an order may have been carried round any crew of the team. That holds only while the radio's own link is down, and a new test has the cases that stay wrong |
| `e31c39f3`: a retirement that beats a move | An expected failure became an ordinary test with the same symptom, on 2 seeds where it tried up to 64. Three fixed cases were added. Its author reports that the second seed shows the symptom on `7d14ccc3`, and that the three fail without the fix |
| `c929c908`: an old chain's evacuation | It keeps the old assertion, and adds a run in which nothing may be wrong once the nets have settled. The reader did not run it |
| `f9729c59` | It runs ten browser tests at once, and changes none |
| `d9b3056b`: the field check | It adds rules. **Two old ones are looser,** with cause: a single resource's list is judged for the radio that the reply names, and a crew need not list an order for a radio that has been cut off since before it moved there. The new rules were only skimmed |
| `f3f69f3e`, `1c23f75e`, `3e4d4275` | They move code, and make the test of the layers stricter. The moved code was not read line by line |

## The reader's own changes

Each was read by another model.

| Change | Verdict |
| --- | --- |
| `d14a45c4`: eight tests of `interop`, and the ports of `crates/cli` | Accepted. The test of the GPS no longer bounds the rate in real time, and leaves that to the daemon's test. It is stricter about the bug |
| `bab303cd`: the checker and overlapping reads | Accepted. A list may now lack a mayday only if it was asked for before any reply had shown that, and the next read catches a lasting fault |
| `6239d584`: `test_tak_alerts` | Accepted. Only the set-up changes |
