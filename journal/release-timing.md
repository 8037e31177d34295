# Timing the release against earlier versions

Single drills on a shared machine can't show whether a version got slower. So we ran one division on real processes,
alternating an old commit with a new one: first against `ab17874`, then against [the baseline](baseline.md), `60639a5`.
Every promise held in all twelve runs.

- **Against `ab17874`, the release costs more.** In the two undisturbed pairs a device used about 20% more CPU and 13 to 14% more flash,
  and each tier 6 to 18% more memory. Positions were older, and the tails of confirmations, critical events and the picture after a return were longer.
  A returning team had all its orders about 1 s sooner. We claim no change in an order's time to the inbox.
- **Against the baseline, the picture is much fresher and the usual order is slower.** Positions are half as old, summaries a sixth as old, and the picture
  returns in a quarter of the time. The slowest order came in about 1.1 s, against 1.7 to 3.9 s. But the median order takes 13% longer, and a device uses about 60% more CPU and flash.

## Method

Each comparison had a fresh 32-core AMD EPYC virtual machine with 128 GiB, which ran nothing else, though its host had other tenants.
Release builds ran in turn, old first, three times each with no warm-up. Both runs of a pair had the same new seed. No run is left out.

The scenario is `division.toml` **shortened**, so that a comparison takes under 30 minutes: 120 s of load, a cut of 60 s, and 21 orders.
The figures after a return therefore can't be set beside those of the whole file, whose cut lasts 150 s.

```sh manual
cargo build --release --locked -p echelon
sed 's/^duration_s = 240/duration_s = 120/; s/^for_s = 150/for_s = 60/; s/^times = 45/times = 21/' scenarios/division.toml > short.toml
target/release/echelon drill short.toml --seed 12101 --report report.json
```

Each cell gives the three runs in order. Orders are those with the label `everyone`.

## Against `ab17874`

The seeds were 12101 to 12103. The host took CPU from both runs of the third pair, and more from the old commit's (see the last row), so that pair compares nothing.

| p99, ms | ab17874 | 56c78530 |
| --- | ---: | ---: |
| order in the inbox | 856 / 867 / 4,717 | 806 / 834 / 1,241 |
| order confirmed by name at `ic` | 1,444 / 1,456 / 5,693 | 1,523 / 1,919 / 1,979 |
| last confirmation of each order | 1,596 / 1,530 / 8,672 | 1,584 / 1,919 / 2,070 |
| critical event at `ic` | 1,070 / 1,076 / 13,287 | 1,189 / 1,864 / 1,428 |
| age of a position at `ic` | 13,874 / 14,636 / 22,293 | 16,783 / 15,387 / 17,138 |
| age of the division's summary at `ic` | 2,724 / 2,058 / 3,158 | 2,434 / 2,943 / 2,815 |
| first waiting order, after a team returns | 984 / 1,688 / 1,562 | 993 / 836 / 1,290 |
| all waiting orders | 3,777 / 4,060 / 3,202 | 2,670 / 3,133 / 2,668 |
| picture at `ic`, after a team returns | 5,417 / 4,908 / 5,506 | 7,607 / 6,280 / 5,292 |

| median, ms | ab17874 | 56c78530 |
| --- | ---: | ---: |
| order in the inbox | 629 / 633 / 1,329 | 621 / 629 / 792 |
| order confirmed by name at `ic` | 1,183 / 1,159 / 2,078 | 1,139 / 1,156 / 1,411 |
| critical event at `ic` | 463 / 494 / 970 | 497 / 507 / 566 |
| age of a position at `ic` | 6,821 / 6,814 / 9,540 | 7,419 / 7,047 / 7,842 |

| cost | ab17874 | 56c78530 |
| --- | ---: | ---: |
| peak private memory of `ic`, KiB | 6,540 / 6,452 / 6,708 | 7,316 / 6,928 / 7,316 |
| of the division | 9,796 / 10,412 / 10,056 | 11,604 / 11,808 / 10,008 |
| of a strike team | 3,552 / 3,652 / 3,568 | 3,904 / 3,880 / 3,984 |
| of a crew | 3,640 / 3,604 / 3,620 | 4,028 / 3,992 / 3,988 |
| of a device | 1,936 / 2,040 / 1,956 | 2,108 / 2,276 / 2,136 |
| share of a core for `ic`, % | 1.37 / 1.43 / 2.25 | 1.55 / 1.57 / 2.07 |
| for the division | 6.78 / 6.61 / 8.13 | 7.07 / 7.17 / 7.84 |
| for a strike team | 0.80 / 0.78 / 1.18 | 0.92 / 0.92 / 1.04 |
| for a crew | 0.70 / 0.68 / 0.98 | 0.79 / 0.78 / 0.88 |
| for a device | 0.188 / 0.186 / 0.294 | 0.223 / 0.225 / 0.270 |
| flash for each event, KiB | 17.6 / 17.0 / 15.7 | 19.8 / 19.4 / 19.7 |
| a strike team's uplink, B/s | 737 / 742 / 935 | 792 / 803 / 865 |
| a crew's uplink, B/s | 576 / 578 / 692 | 621 / 630 / 664 |
| the whole machine's CPU, s | 1,568 / 1,547 / 1,661 | 1,663 / 1,659 / 1,814 |
| start-up, s | 42 / 40 / 36 | 33 / 34 / 36 |
| the machine's cores waited for its host, s | 6 / 22 / 1,284 | 7 / 7 / 517 |

## Against the baseline

The seeds were 12201 to 12203. The host took a little CPU from the new commit's second run.

| p99, ms | 60639a5 | 20dea44b |
| --- | ---: | ---: |
| order in the inbox | 828 / 855 / 839 | 955 / 955 / 844 |
| order confirmed by name at `ic` | 1,375 / 1,349 / 1,348 | 1,427 / 1,830 / 1,632 |
| last confirmation of each order | 4,218 / 1,938 / 2,701 | 1,476 / 1,830 / 1,632 |
| critical event at `ic` | 2,575 / 2,245 / 2,334 | 1,082 / 1,070 / 1,945 |
| age of a position at `ic` | 31,325 / 33,513 / 30,787 | 15,111 / 14,057 / 15,480 |
| age of the division's summary at `ic` | 15,779 / 17,025 / 17,402 | 2,529 / 2,867 / 3,629 |
| first waiting order, after a team returns | 1,989 / 2,362 / 2,371 | 916 / 905 / 1,386 |
| all waiting orders | 2,544 / 2,967 / 2,397 | 2,530 / 2,857 / 2,922 |
| picture at `ic`, after a team returns | 21,426 / 17,521 / 21,282 | 5,119 / 4,651 / 4,854 |

| other waits, ms | 60639a5 | 20dea44b |
| --- | ---: | ---: |
| order in the inbox, median | 580 / 571 / 591 | 643 / 690 / 657 |
| order in the inbox, longest | 3,945 / 1,677 / 2,403 | 1,089 / 1,139 / 981 |
| order confirmed, median | 1,024 / 1,058 / 1,049 | 1,151 / 1,247 / 1,220 |
| critical event, median | 562 / 567 / 534 | 480 / 507 / 484 |

| cost | 60639a5 | 20dea44b |
| --- | ---: | ---: |
| peak private memory of `ic`, KiB | 8,836 / 8,428 / 8,572 | 6,892 / 7,360 / 7,412 |
| of the division | 14,484 / 14,476 / 13,904 | 11,484 / 11,144 / 11,248 |
| of a strike team | 4,656 / 4,452 / 4,484 | 3,944 / 3,852 / 3,920 |
| of a crew | 3,724 / 3,940 / 3,688 | 4,012 / 4,028 / 3,972 |
| of a device | 2,720 / 2,724 / 2,724 | 2,116 / 2,148 / 2,108 |
| share of a core for `ic`, % | 0.85 / 0.92 / 0.89 | 1.62 / 1.84 / 1.68 |
| for the division | 5.19 / 5.44 / 5.07 | 7.26 / 8.14 / 7.26 |
| for a strike team | 0.60 / 0.63 / 0.61 | 0.93 / 1.05 / 0.95 |
| for a crew | 0.59 / 0.63 / 0.59 | 0.79 / 0.89 / 0.80 |
| for a device | 0.145 / 0.154 / 0.145 | 0.230 / 0.263 / 0.231 |
| flash for each event, KiB | 12.7 / 12.7 / 12.1 | 20.2 / 20.6 / 19.6 |
| the whole machine's CPU, s | 1,353 / 1,382 / 1,352 | 1,671 / 1,798 / 1,681 |
| the machine's cores waited for its host, s | 5 / 14 / 8 | 8 / 87 / 12 |

## What this does not show

- We first read 806 and 834 ms to the inbox, against 856 and 867, as a gain. A slightly later commit then gave 844 to 955 ms on other seeds and another
  machine. That spread is larger than the gain, and we can't tell whether the code, the seeds or the machine made it.
- With 21 orders, one slow order sets a p99. That of critical events rests on about three of 240.
- No cause of the added CPU, flash or memory was isolated.
- Each commit ran its own drill and checker. The newer checker is not the same judge, and the whole machine's CPU includes it.
- The peer benchmark and the scenarios in which `ic` restarts were not timed against an earlier version.

## The end of the round

The method is the same. `7d14ccc3` and `441ad497` have the same node, with departures, nets' roll calls, who is safe, reach and the lists of the gone. Later commits change what private links send only after a revocation, a retirement or a cut, and were not timed again.
Every promise held in all twelve runs. The seeds were 47101 to 47103 against `431e3c65`, and 47201 to 47203 against the baseline. The host took much CPU from the first run of `431e3c65`, so that one compares nothing.

| p99, ms | 431e3c65 | 7d14ccc3 | 60639a5 | 441ad497 |
| --- | ---: | ---: | ---: | ---: |
| order in the inbox | 1,796 / 863 / 828 | 708 / 727 / 699 | 819 / 830 / 898 | 775 / 664 / 674 |
| order confirmed by name | 2,773 / 1,422 / 1,720 | 1,435 / 1,152 / 1,262 | 1,436 / 1,359 / 1,647 | 1,193 / 1,072 / 1,223 |
| last confirmation of each order | 3,749 / 1,443 / 1,720 | 1,435 / 1,406 / 1,979 | 2,681 / 4,757 / 6,702 | 1,790 / 1,581 / 1,566 |
| critical event at `ic` | 2,320 / 1,008 / 957 | 1,005 / 1,007 / 1,307 | 2,798 / 2,322 / 2,529 | 1,342 / 1,285 / 1,030 |
| age of a position | 20,931 / 14,483 / 15,697 | 18,452 / 14,360 / 15,026 | 32,792 / 29,933 / 34,200 | 15,651 / 15,756 / 17,098 |
| age of the summary | 2,761 / 2,488 / 2,318 | 3,541 / 3,119 / 2,693 | 17,914 / 16,655 / 17,206 | 2,707 / 2,200 / 2,827 |
| first waiting order, after a return | 2,056 / 1,276 / 1,183 | 1,913 / 1,581 / 1,997 | 2,061 / 776 / 2,178 | 1,840 / 1,828 / 1,508 |
| picture, after a return | 4,964 / 4,657 / 4,361 | 8,179 / 4,994 / 6,628 | 21,022 / 25,197 / 18,287 | 4,770 / 7,177 / 8,655 |

| other figures | 431e3c65 | 7d14ccc3 | 60639a5 | 441ad497 |
| --- | ---: | ---: | ---: | ---: |
| order in the inbox, median ms | 814 / 621 / 649 | 475 / 488 / 477 | 570 / 585 / 588 | 538 / 407 / 473 |
| order confirmed, median ms | 1,447 / 1,158 / 1,240 | 899 / 903 / 926 | 1,043 / 1,072 / 1,076 | 969 / 880 / 908 |
| a device's share of a core, % | 0.32 / 0.23 / 0.23 | 0.23 / 0.23 / 0.23 | 0.15 / 0.15 / 0.15 | 0.25 / 0.23 / 0.22 |
| the division's, % | 9.4 / 7.3 / 7.4 | 7.7 / 7.5 / 7.5 | 5.6 / 5.4 / 5.4 | 8.2 / 7.3 / 7.2 |
| flash for each event, KiB | 19.6 / 19.7 / 19.8 | 19.4 / 18.7 / 19.0 | 12.2 / 12.1 / 12.3 | 18.4 / 18.5 / 18.9 |
| the machine's cores waited for its host, s | 489 / 1 / 5 | 57 / 6 / 149 | 10 / 13 / 17 | 59 / 10 / 5 |

- **The main job is quicker than in both.** Against the baseline the median p99s are 0.81 and 0.83 of its, where the goal was 0.7. The ranges do not overlap.
- **A team that returns is served later than at `431e3c65`.** In the two undisturbed pairs its first order took 0.3 and 0.8 s longer, and its picture 0.3 and 2.3 s. The summary is about 0.5 s older. None of that was traced.
- **A device costs what it did at `431e3c65`,** which is half as much again as the baseline, in CPU and in flash. The goals of 0.12% and 8 KiB are missed by a factor of two.
- On the peer benchmark's single chain, `431e3c65` and `bab303cd` are alike at the p99: 0.88 s to the inbox for both, and 1.32 and 1.30 s to the confirmation, in one run each. The medians to the inbox are 0.52 and 0.47.
- A roll call of 40,000 now takes 63 ms over HTTP, and 144 with places. [An earlier build](earlier-figures.md#reads-at-incident-command), which did not list who is not safe, took 30 and 65.
