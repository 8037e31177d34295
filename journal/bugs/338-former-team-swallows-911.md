Status: fixed

# 338: A new 911 is dropped if the caller's former team has cleared its first one

## Found by
A model testing from outside. Its script was lost, so the tests were written from its description.

## How it showed
A handset called, and its radio moved to another team. The old team, cut off, cleared the mayday. The handset called again, and was told that its mayday was open.
When the clearing arrived over two minutes later, no mayday was open.

## Cause
The gateway let a held repeat go after two minutes of contact with the radio's present units. It also doubted an open mayday only if the radio had lost command.
But any unit that ever held the mayday can clear it, and stay cut off for any time.

## Fix
A call keeps the units that have been above the radio and in reach since it was saved. If one of them no longer is, a repeat is raised at once.
Any other repeat is held for as long as its mayday is open, and is raised unless the clearing is proved to be the later.

## What failed
Holding the repeat alone was rejected: command would have no mayday open from the clearing's arrival until the radio answered, which a burnt radio never does.

## Cost
One more mayday for each move, or loss of a unit above the radio, after which an alert is sent again. A clearing that can't be dated now raises a repeat of any age once more.

## Test
Both tests in `interop/test_tak_ridges.py` failed before the fix.
