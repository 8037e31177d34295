Status: open

# 4131: Two gaps that trials of the pages and the manual showed

Both were found by models that used the product on real processes.

- A leader's phone lists those who are silent, but makes no sound for them, as the command post's page does. `open_4131` in `plain.test.js` shows it. The phone does now sound for those who are unable: during an evacuation it reads the counts every 10 s, and the names while someone is. To know of the silent it would have to keep reading the whole roll call.
- On a post that has only its own folder, `enrol` needs `--dir` and `--out`. Without them its error names neither. The manual says to add them.
