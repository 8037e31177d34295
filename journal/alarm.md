# An alarm that is heard

## The problem

A radio confirms an order once it is on its disk. A model that played a safety officer put the phone in a pocket, and heard nothing:
browsers allow no sound until a page has been tapped, the page did not say so, and after a tap it chirped once. A radio with no phone had no way to make a noise.

## With no phone

| option | why not |
| --- | --- |
| Start the program once, and end it when the order is answered | A program that has hung before it sounds looks just like one that is sounding. Nothing could show in `health` |
| Run it once for each event | The holder of a buzzer that missed its one run hears nothing more |
| **Run it over and over, with 10 s for each run** | Chosen. A hang is a fact, a failure is retried a second later, and the simplest script is right |

It runs on a thread of its own. The daemon's one blocking thread also serialises large replies, and starting a program can hang on a bad disk.

A mayday can't be answered, so it sounds for a minute. That minute counts from when this start first has the mayday, and not from its age: a radio that
comes back from behind a ridge must sound for a call that is ten minutes old. The cost is a minute of noise after a restart beside an open mayday.

An order's words may hold a NUL, which an environment can't. Passed on as it is, that one byte would have kept the program from starting, on every radio.

## On the phone

The sound is a buffer that the browser's audio loops. A timer would be slowed in a hidden tab, and a loop that was started while the sound was off begins at the first tap with no more code.
The page has no button that silences an evacuation. Only an answer does, unless the page can't answer.

The notice that the sound is off goes away at the first tap, which is often the tap on an answer. Above the orders, that would move the answers under the finger, and the
page refuses a tap on an answer that has just moved. So the notice is below them, and the mark EVACUATE takes the place of a line in the top bar and adds none.

The loss of the radio sounds only after a read has failed. Going by silence alone would sound each time that a phone wakes.

## How it is tested, and what is not

The tests put an analyser before the page's speaker and check the pitch that comes out. They stand in for the browser's rule on taps, and for a hidden tab, which draws no frames and holds its timers.
No real phone, locked screen or buzzer was tried.
