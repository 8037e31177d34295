Status: fixed

# 3741: A post panics when it gets an invitation

`follow_invitation` asks for the node's own crew before it looks at what kind of node it is, and a post has none.
An invitation comes outside any session. [Seed 5171](3741-5171.toml) of `--reach` corrupts a tenth of its packets, and stopped `ic` at 53.9 s. We did not trace which packet did it.

Only a device asks now, and that scenario passes. The test is `a_stray_invitation_stops_no_node`, in `found_ways`.
