Status: open

# 3781: A radio that a repeater has served on a net can still be `partial` at the check

`echelon sim scenarios/reach-net-repeater.toml --seed 9102` had `d1-s7-c2-u4` partial at 210 s: its commands for want of `ic`, and its maydays for want of `d1-s7`.
Every other promise held. It has not been traced, and has no test. Seed 9101 kept every promise, and so did 12 seeds on `1x2x3x10`. Any change to what is sent on nets draws the seed afresh.
