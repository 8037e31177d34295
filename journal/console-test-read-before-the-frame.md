# A console test read the page before it was drawn

"no list of a roll call is said to be empty for good while someone is pending" failed once, with the words of the list that was open before its click.

The page draws at the next frame, and the test read it straight after the click. With every frame delayed by 200 ms, it failed again.

The test now waits until the button shows as pressed, and then makes the same check. It passes with that delay, and so do the files `places`, `readings`, `moves`, `messages`, `questions` and `cards`.
The other files were not run that way.

Drawing at once after each click was set aside. A click marks what is in view as read, so that would risk marking something that the click itself had brought into view.
