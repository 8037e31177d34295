Status: open

# 6323: Rough edges of the console

## Found by
A model that used the pages in Chromium.

## How it showed
- A zone that is 10,000 km away is sent with no warning. The API takes 0,0 as a zone too.
- With two evacuations on a phone, nothing says which is newer, and the siren goes on for buttons that are off the screen. A leader's "This calls the evacuation off" does not say that another stands.
- A question that is open while another node changes the route still shows the old one, and is refused in ids.
- Each change of route raises every earlier Unable as new.
- A division's record of the unit lacks the order's lines for an evacuation of everyone. An order's record does not say that it is a change, and leaves out maydays.
- With its relay stopped, a leader reads "No relay is in range" under "Path to command". With the radio hung, a mayday says "Saving…" for 10 s before it says to use voice.
- The commander's page does not show who leads a unit.
- Seen once or twice, and not traced: a needless doubt about disks on a mate's mayday after a restart, and `poor_link` taking 40 to 55 s to show at 90% loss.

## Cause
The pages have no words for these states.

## Test
`open_6323` in `plain.test.js`, for the first. The others have none.
