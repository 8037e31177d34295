Status: open

# 4131: Two gaps that trials of the pages and the manual showed

Both were found by models that used the product on real processes. Neither has a fix or a test.

- A leader's phone lists those who are unable or silent, but makes no sound for them. The command post's page does.
- On a post that has only its own folder, `enrol` needs `--dir` and `--out`. Without them its error names neither. The manual says to add them.
