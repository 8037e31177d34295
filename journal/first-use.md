# What using it found that the tests had not

Every view was looked at under `echelon up` at 1440, 820 and 360 pixels wide, and every verb and call was tried with good
and bad input. The suites were green before and after. What they had missed falls into three kinds.

**The browser tests found text, and never asked whether it was on the screen.** On a phone, a unit's roll call opened two
screens below the button that sent the order. Scrolling to it exposed a second fault: the banners scroll away too, so a page
that had lost its node only turned grey. Making the banners stick would have left under 450 of 720 pixels, as the bar takes
190. So the bar has one line that names what is out of sight. The test asks what is at the element's centre.

**Idempotency ended at the API.** `enrol --key` got the first result back from `ic`, and then made the folder again, which
retired the new radio's disk and token. A verb that does local work after its call has to make that work safe to repeat too.

**A convenience for one call reached all of them.** Clearing a mayday has an optional body, so an empty body was read as `{}`
everywhere. For `PUT /v1/capabilities` that is a valid set, and a forgotten `-d` wiped it.

Left as they are:

- A roster's `1.90E+02`, `1,900` and `1.900` are refused with their row. The first has been rounded, and the others are ambiguous.
- In a healthy incident the tree shows most units as 25 to 35 s old. That is the node's stated `age_ms`, which the page
  must not improve on.
