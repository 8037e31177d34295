Status: open

# 3741: A post panics when it gets an invitation

`follow_invitation` asks for the node's own crew before it looks at what kind of node it is, and a post has none.
An invitation comes outside any session. [Seed 5171](3741-5171.toml) of `--reach` corrupts a tenth of its packets, and stopped `ic` at 53.9 s. We did not trace which packet did it.

[The patch](3741.patch) asks only on a device. With it that scenario passes. It came too late to be tested further. It has no test.
