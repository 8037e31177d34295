# Where the time goes: every table

This is the output of `bench/phases.py` for [the run at full size](where-the-time-goes.md).

## calm: 6 orders

| ms after the call | count | half | 90% | 99% | last |
| --- | ---: | ---: | ---: | ---: | ---: |
| the issuer has saved it | 6 | 4 | 11 | 11 | 11 |
| Division has it | 120 | 117 | 170 | 563 | 1,149 |
| Strike has it | 4800 | 197 | 252 | 343 | 897 |
| Crew has it | 24000 | 278 | 336 | 468 | 1,511 |
| Device has it | 240000 | 378 | 454 | 681 | 1,625 |
| **applied** | 240000 | 410 | 553 | 1,034 | 3,852 |
| its limit | 240000 | 317 | 376 | 435 | 652 |
| a Crew has the receipt | 240000 | 469 | 665 | 1,296 | 3,896 |
| a Strike has the receipt | 239988 | 557 | 837 | 1,495 | 4,289 |
| a Division has the receipt | 239969 | 680 | 1,227 | 2,016 | 6,566 |
| **confirmed** | 240000 | 989 | 1,637 | 2,699 | 6,691 |
| its limit  | 240000 | 489 | 548 | 618 | 812 |

239,571 paths were followed, and 429 could not be.

| mean ms, first 90% | computing | a core | disk | the radio | repeats | on the air | the bench | all |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| saved by issuer | 0.0 | 0.0 | 4.8 | 0.0 | 0.0 | 0.0 | 0.0 | 5 |
| down to Ic | 0.2 | 0.6 | 0.0 | 0.7 | 0.4 | 9.7 | 0.0 | 12 |
| down to Division | 0.8 | 0.5 | 0.0 | 10.2 | 1.1 | 77.6 | 1.2 | 91 |
| down to Strike | 0.8 | 0.4 | 0.0 | 2.1 | 2.2 | 77.6 | 2.7 | 86 |
| down to Crew | 1.6 | 0.9 | 0.0 | 0.9 | 2.9 | 77.6 | 1.4 | 85 |
| down to Device | 9.1 | 4.5 | 0.0 | 1.4 | 7.5 | 77.7 | 8.3 | 109 |
| saved by Device | 0.0 | 0.0 | 47.3 | 0.0 | 0.0 | 0.0 | 0.0 | 47 |
| up from Device | 0.0 | 6.0 | 0.0 | 8.0 | 8.1 | 42.0 | 6.4 | 70 |
| up from Crew | 0.0 | 9.7 | 0.0 | 13.8 | 7.9 | 45.4 | 16.5 | 93 |
| up from Strike | 0.0 | 19.8 | 0.0 | 24.4 | 22.3 | 48.0 | 15.8 | 130 |
| up from Division | 0.1 | 0.7 | 0.0 | 169.0 | 36.6 | 82.7 | 4.4 | 294 |
| up from Ic | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0 |
| all | 12.7 (1%) | 43.2 (4%) | 52.1 (5%) | 230.5 (23%) | 89.0 (9%) | 538.4 (53%) | 56.9 (6%) | 1,023 |

| mean ms, last 1% | computing | a core | disk | the radio | repeats | on the air | the bench | all |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| saved by issuer | 0.0 | 0.0 | 2.9 | 0.0 | 0.0 | 0.0 | 0.0 | 3 |
| down to Ic | 0.1 | 0.5 | 0.0 | 0.4 | 0.5 | 4.3 | 0.0 | 6 |
| down to Division | 0.7 | 0.3 | 0.0 | 7.3 | 0.2 | 77.2 | 1.0 | 87 |
| down to Strike | 0.7 | 0.4 | 0.0 | 1.9 | 0.8 | 77.2 | 1.8 | 83 |
| down to Crew | 2.8 | 1.9 | 0.0 | 1.2 | 3.2 | 77.2 | 13.0 | 99 |
| down to Device | 12.9 | 7.2 | 0.0 | 1.7 | 9.3 | 77.3 | 29.1 | 137 |
| saved by Device | 0.0 | 0.0 | 96.3 | 0.0 | 0.0 | 0.0 | 0.0 | 96 |
| up from Device | 0.1 | 33.7 | 0.0 | 40.1 | 16.3 | 42.0 | 17.0 | 149 |
| up from Crew | 0.0 | 17.0 | 0.0 | 26.4 | 12.3 | 45.4 | 49.1 | 150 |
| up from Strike | 0.3 | 401.5 | 0.0 | 177.5 | 758.0 | 48.5 | 124.8 | 1,511 |
| up from Division | 0.1 | 1.2 | 0.0 | 494.9 | 131.7 | 97.3 | 1.5 | 727 |
| up from Ic | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0 |
| all | 17.7 (1%) | 463.8 (15%) | 99.2 (3%) | 751.2 (25%) | 932.3 (31%) | 546.3 (18%) | 237.2 (8%) | 3,048 |

Hosts of the last 1%: [('h98', 322), ('h101', 268), ('h105', 258), ('h103', 250), ('h100', 195), ('h102', 150)]

## four-in-a-second: 4 orders

| ms after the call | count | half | 90% | 99% | last |
| --- | ---: | ---: | ---: | ---: | ---: |
| the issuer has saved it | 4 | 2 | 4 | 4 | 4 |
| Division has it | 80 | 167 | 412 | 1,987 | 1,987 |
| Strike has it | 3200 | 280 | 448 | 774 | 1,461 |
| Crew has it | 16000 | 378 | 597 | 1,114 | 2,179 |
| Device has it | 160000 | 475 | 755 | 1,469 | 3,348 |
| **applied** | 160000 | 498 | 837 | 1,989 | 3,699 |
| its limit | 160000 | 317 | 376 | 455 | 618 |
| a Crew has the receipt | 160000 | 560 | 973 | 2,338 | 3,948 |
| a Strike has the receipt | 159909 | 648 | 1,169 | 2,536 | 5,073 |
| a Division has the receipt | 159844 | 842 | 2,024 | 3,264 | 5,946 |
| **confirmed** | 160000 | 1,415 | 2,884 | 3,964 | 6,162 |
| its limit  | 160000 | 490 | 556 | 626 | 793 |

157,948 paths were followed, and 2,052 could not be.

| mean ms, first 90% | computing | a core | disk | the radio | repeats | on the air | the bench | all |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| saved by issuer | 0.0 | 0.0 | 2.5 | 0.0 | 0.0 | 0.0 | 0.0 | 3 |
| down to Ic | 0.2 | 0.2 | 0.0 | 1.1 | 0.1 | 7.4 | 0.0 | 9 |
| down to Division | 1.4 | 9.0 | 0.0 | 34.9 | 5.1 | 97.5 | 2.9 | 151 |
| down to Strike | 1.8 | 7.4 | 0.0 | 11.7 | 7.7 | 81.8 | 8.4 | 119 |
| down to Crew | 1.7 | 9.2 | 0.0 | 12.2 | 5.3 | 81.0 | 4.0 | 113 |
| down to Device | 4.5 | 8.0 | 0.0 | 11.7 | 10.7 | 80.6 | 6.5 | 122 |
| saved by Device | 0.0 | 0.0 | 36.8 | 0.0 | 0.0 | 0.0 | 0.0 | 37 |
| up from Device | 0.1 | 13.4 | 0.0 | 9.7 | 10.0 | 42.1 | 4.0 | 79 |
| up from Crew | 0.1 | 19.3 | 0.0 | 18.3 | 9.8 | 48.2 | 9.7 | 105 |
| up from Strike | 0.1 | 35.0 | 0.0 | 80.7 | 67.0 | 52.9 | 7.8 | 243 |
| up from Division | 0.2 | 1.0 | 0.0 | 365.0 | 59.7 | 104.3 | 10.2 | 540 |
| up from Ic | 0.0 | 0.0 | 0.0 | 0.0 | 0.7 | 0.2 | 0.0 | 1 |
| all | 10.0 (1%) | 102.6 (7%) | 39.3 (3%) | 545.3 (36%) | 175.9 (12%) | 595.9 (39%) | 53.5 (4%) | 1,523 |

| mean ms, last 1% | computing | a core | disk | the radio | repeats | on the air | the bench | all |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| saved by issuer | 0.0 | 0.0 | 2.8 | 0.0 | 0.0 | 0.0 | 0.0 | 3 |
| down to Ic | 0.1 | 0.1 | 0.0 | 0.6 | 0.0 | 4.0 | 0.0 | 5 |
| down to Division | 0.8 | 53.7 | 0.0 | 19.6 | 0.0 | 112.3 | 0.7 | 187 |
| down to Strike | 1.5 | 0.8 | 0.0 | 16.0 | 4.2 | 87.2 | 11.4 | 121 |
| down to Crew | 3.0 | 32.3 | 0.0 | 10.1 | 6.1 | 84.7 | 13.5 | 150 |
| down to Device | 4.9 | 41.9 | 0.0 | 27.8 | 21.9 | 83.2 | 13.8 | 193 |
| saved by Device | 0.0 | 0.0 | 113.5 | 0.0 | 0.0 | 0.0 | 0.0 | 114 |
| up from Device | 0.5 | 63.8 | 0.0 | 26.5 | 28.6 | 42.5 | 7.9 | 170 |
| up from Crew | 0.1 | 1.7 | 0.0 | 229.2 | 25.6 | 52.0 | 10.7 | 319 |
| up from Strike | 0.2 | 427.4 | 0.0 | 228.7 | 651.1 | 65.9 | 10.6 | 1,384 |
| up from Division | 0.1 | 1.1 | 0.0 | 1392.4 | 42.4 | 109.4 | 4.9 | 1,550 |
| up from Ic | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0 |
| all | 11.2 (0%) | 622.8 (15%) | 116.3 (3%) | 1951.0 (46%) | 779.9 (19%) | 641.2 (15%) | 73.6 (2%) | 4,196 |

Hosts of the last 1%: [('h57', 396), ('h56', 255), ('h51', 246), ('h26', 137), ('h55', 119), ('h29', 106)]

## longest-text: 1 orders

| ms after the call | count | half | 90% | 99% | last |
| --- | ---: | ---: | ---: | ---: | ---: |
| the issuer has saved it | 1 | 4 | 4 | 4 | 4 |
| Division has it | 20 | 360 | 595 | 653 | 653 |
| Strike has it | 800 | 697 | 875 | 1,013 | 1,163 |
| Crew has it | 4000 | 1,010 | 1,202 | 1,400 | 1,810 |
| Device has it | 40000 | 1,352 | 1,578 | 1,819 | 2,384 |
| **applied** | 40000 | 1,383 | 1,641 | 2,186 | 2,761 |
| a Crew has the receipt | 40000 | 1,444 | 1,714 | 2,281 | 2,956 |
| a Strike has the receipt | 40000 | 1,536 | 1,829 | 2,356 | 3,047 |
| a Division has the receipt | 40000 | 1,683 | 2,010 | 2,726 | 3,518 |
| **confirmed** | 40000 | 2,176 | 2,766 | 3,189 | 3,915 |

0 paths were followed, and 40,000 could not be.

## among-4000-maydays: 1 orders

| ms after the call | count | half | 90% | 99% | last |
| --- | ---: | ---: | ---: | ---: | ---: |
| the issuer has saved it | 1 | 5 | 5 | 5 | 5 |
| Division has it | 20 | 118 | 194 | 330 | 330 |
| Strike has it | 800 | 209 | 281 | 374 | 461 |
| Crew has it | 4000 | 296 | 373 | 1,208 | 5,116 |
| Device has it | 40000 | 394 | 502 | 1,010 | 5,881 |
| **applied** | 40000 | 432 | 760 | 1,956 | 6,580 |
| its limit | 40000 | 307 | 364 | 478 | 705 |
| a Crew has the receipt | 40000 | 497 | 881 | 2,105 | 6,737 |
| a Strike has the receipt | 40000 | 601 | 1,121 | 3,836 | 6,780 |
| a Division has the receipt | 40000 | 805 | 1,703 | 4,313 | 6,907 |
| **confirmed** | 40000 | 1,427 | 2,399 | 4,476 | 7,093 |
| its limit  | 40000 | 487 | 544 | 638 | 865 |

39,707 paths were followed, and 293 could not be.

| mean ms, first 90% | computing | a core | disk | the radio | repeats | on the air | the bench | all |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| saved by issuer | 0.0 | 0.0 | 5.0 | 0.0 | 0.0 | 0.0 | 0.0 | 5 |
| down to Ic | 0.1 | 1.6 | 0.0 | 0.9 | 0.0 | 3.2 | 0.0 | 6 |
| down to Division | 0.8 | 1.7 | 0.0 | 15.0 | 2.4 | 76.9 | 1.5 | 98 |
| down to Strike | 1.9 | 1.2 | 0.0 | 3.8 | 3.0 | 77.0 | 3.0 | 90 |
| down to Crew | 2.4 | 1.6 | 0.0 | 4.6 | 3.4 | 77.0 | 2.9 | 92 |
| down to Device | 6.8 | 3.2 | 0.0 | 6.7 | 8.9 | 77.1 | 11.7 | 114 |
| saved by Device | 0.0 | 0.0 | 89.1 | 0.0 | 0.0 | 0.0 | 0.0 | 89 |
| up from Device | 0.0 | 10.1 | 0.0 | 8.4 | 9.7 | 42.0 | 7.1 | 77 |
| up from Crew | 0.1 | 13.3 | 0.0 | 17.3 | 9.8 | 46.7 | 23.9 | 111 |
| up from Strike | 0.0 | 35.7 | 0.0 | 77.3 | 42.9 | 62.9 | 30.5 | 249 |
| up from Division | 0.1 | 1.7 | 0.0 | 290.2 | 75.8 | 110.2 | 3.0 | 481 |
| up from Ic | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0 |
| all | 12.3 (1%) | 70.0 (5%) | 94.1 (7%) | 424.2 (30%) | 155.9 (11%) | 572.9 (41%) | 83.4 (6%) | 1,413 |

| mean ms, last 1% | computing | a core | disk | the radio | repeats | on the air | the bench | all |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| saved by issuer | 0.0 | 0.0 | 5.0 | 0.0 | 0.0 | 0.0 | 0.0 | 5 |
| down to Ic | 0.0 | 0.8 | 0.0 | 0.4 | 0.0 | 1.6 | 0.0 | 3 |
| down to Division | 1.2 | 9.0 | 0.0 | 44.9 | 30.9 | 77.0 | 2.4 | 165 |
| down to Strike | 15.6 | 3.8 | 0.0 | 4.6 | 10.3 | 76.9 | 45.0 | 156 |
| down to Crew | 26.5 | 19.7 | 0.0 | 32.8 | 2377.6 | 83.6 | 136.6 | 2,677 |
| down to Device | 15.8 | 13.4 | 0.0 | 20.7 | 48.8 | 79.5 | 36.6 | 215 |
| saved by Device | 0.0 | 0.0 | 1104.5 | 0.0 | 0.0 | 0.0 | 0.0 | 1,105 |
| up from Device | 0.0 | 3.4 | 0.0 | 8.7 | 42.6 | 42.2 | 8.0 | 105 |
| up from Crew | 0.0 | 5.1 | 0.0 | 251.1 | 429.2 | 54.3 | 205.9 | 946 |
| up from Strike | 0.0 | 2.3 | 0.0 | 150.4 | 42.4 | 66.8 | 1.4 | 263 |
| up from Division | 0.1 | 5.2 | 0.0 | 98.1 | 33.6 | 111.2 | 0.3 | 248 |
| up from Ic | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0 |
| all | 59.3 (1%) | 62.8 (1%) | 1109.6 (19%) | 611.7 (10%) | 3015.4 (51%) | 593.2 (10%) | 436.2 (7%) | 5,888 |

Hosts of the last 1%: [('h92', 250), ('h12', 143), ('h103', 4), ('h105', 1)]

## four-divisions-fail: 1 orders

| ms after the call | count | half | 90% | 99% | last |
| --- | ---: | ---: | ---: | ---: | ---: |
| the issuer has saved it | 1 | 2 | 2 | 2 | 2 |
| Division has it | 20 | 109 | 175 | 25,456 | 25,456 |
| Strike has it | 800 | 177 | 255 | 340 | 432 |
| Crew has it | 4000 | 263 | 337 | 442 | 1,042 |
| Device has it | 40000 | 367 | 454 | 617 | 1,629 |
| **applied** | 40000 | 401 | 555 | 1,398 | 2,334 |
| its limit | 40000 | 310 | 388 | 483 | 676 |
| a Crew has the receipt | 40000 | 460 | 654 | 1,587 | 2,443 |
| a Strike has the receipt | 40000 | 550 | 814 | 1,717 | 2,507 |
| a Division has the receipt | 40000 | 686 | 1,320 | 2,298 | 3,710 |
| **confirmed** | 40000 | 1,185 | 1,996 | 2,993 | 4,332 |
| its limit  | 40000 | 490 | 568 | 643 | 836 |

39,932 paths were followed, and 68 could not be.

| mean ms, first 90% | computing | a core | disk | the radio | repeats | on the air | the bench | all |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| saved by issuer | 0.0 | 0.0 | 1.6 | 0.0 | 0.0 | 0.0 | 0.0 | 2 |
| down to Ic | 0.2 | 0.0 | 0.0 | 0.1 | 0.9 | 6.0 | 0.0 | 7 |
| down to Division | 0.6 | 0.4 | 0.0 | 8.3 | 3.2 | 77.6 | 0.9 | 91 |
| down to Strike | 0.8 | 0.4 | 0.0 | 1.7 | 3.1 | 77.8 | 2.2 | 86 |
| down to Crew | 1.8 | 1.0 | 0.0 | 1.1 | 3.0 | 77.8 | 1.0 | 86 |
| down to Device | 9.8 | 4.5 | 0.0 | 1.8 | 7.8 | 77.9 | 10.0 | 112 |
| saved by Device | 0.0 | 0.0 | 53.7 | 0.0 | 0.0 | 0.0 | 0.0 | 54 |
| up from Device | 0.0 | 5.1 | 0.0 | 6.7 | 8.4 | 42.0 | 6.8 | 69 |
| up from Crew | 0.0 | 6.7 | 0.0 | 13.7 | 8.4 | 45.4 | 21.8 | 96 |
| up from Strike | 0.0 | 22.6 | 0.0 | 73.8 | 27.3 | 48.6 | 5.2 | 178 |
| up from Division | 0.1 | 1.1 | 0.0 | 211.0 | 65.5 | 111.4 | 4.1 | 393 |
| up from Ic | 0.0 | 0.2 | 0.0 | 1.2 | 4.4 | 2.9 | 0.0 | 9 |
| all | 13.3 (1%) | 41.9 (4%) | 55.3 (5%) | 319.3 (27%) | 132.1 (11%) | 567.6 (48%) | 52.1 (4%) | 1,182 |

| mean ms, last 1% | computing | a core | disk | the radio | repeats | on the air | the bench | all |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| saved by issuer | 0.0 | 0.0 | 1.6 | 0.0 | 0.0 | 0.0 | 0.0 | 2 |
| down to Ic | 0.1 | 0.0 | 0.0 | 0.0 | 0.5 | 3.5 | 0.0 | 4 |
| down to Division | 1.5 | 2.6 | 0.0 | 0.6 | 7.1 | 77.6 | 3.7 | 93 |
| down to Strike | 1.0 | 0.4 | 0.0 | 8.2 | 5.9 | 77.7 | 3.6 | 97 |
| down to Crew | 3.3 | 3.5 | 0.0 | 0.7 | 3.3 | 77.8 | 2.2 | 91 |
| down to Device | 40.3 | 16.8 | 0.0 | 0.9 | 13.4 | 77.9 | 60.2 | 210 |
| saved by Device | 0.0 | 0.0 | 298.3 | 0.0 | 0.0 | 0.0 | 0.0 | 298 |
| up from Device | 0.0 | 10.0 | 0.0 | 4.8 | 24.1 | 42.3 | 34.7 | 116 |
| up from Crew | 0.0 | 8.2 | 0.0 | 59.3 | 73.8 | 45.7 | 22.8 | 210 |
| up from Strike | 0.0 | 81.1 | 0.0 | 102.7 | 199.0 | 50.7 | 663.5 | 1,097 |
| up from Division | 0.1 | 0.1 | 0.0 | 274.8 | 593.4 | 106.4 | 8.2 | 983 |
| up from Ic | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0 |
| all | 46.2 (1%) | 122.7 (4%) | 299.9 (9%) | 452.2 (14%) | 920.7 (29%) | 559.7 (17%) | 798.7 (25%) | 3,200 |

Hosts of the last 1%: [('h104', 149), ('h98', 134), ('h105', 98), ('h101', 16), ('h99', 2), ('h118', 1)]
