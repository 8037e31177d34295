# Four promises about keys that were weakened

Each was promised at `ab17874`, and was reworded since. We asked of each whether some design could keep it beside the brief's promises. These are arguments, and nothing was built for them.

## "`ic` enrols no one until it has heard every unit"

The aim was that no name or id is given out twice, and that every radio can be revoked. The wait never gave that. Let a cut-off post enrol a radio and lose its disk, and let that radio stay switched off.
Every running node then has the same state as if there had been no enrolment. So a post that ever enrols again may give that name or id again, however many units it has heard, and it can't know of a radio to revoke.

The wait did have a cost: one team behind a ridge kept a firefighter from getting a radio. What can hold is that no clash is silent, and that a revocation of the name also meets the forgotten radio
([793](bugs/793-revoked-name-stays-live.md), [2037](bugs/2037-restored-revocation-kills-a-later-radio.md)).

## "A revoked radio stops dialling"

A thief at a post can revoke every radio, and the authority can void that. A radio gets the same bytes from an honest revocation and from a thief's. No node can dial a device, and one may have moved since it was last heard.
So a radio that never dials again is lost to a theft for good. An honest program's silence also protects nothing, as its thief can run another.

That an order of the next seconds can reach a revoked radio is not forced. It is [open](bugs/2370-orders-outrun-a-revocation.md).

## "A captured device reads only its own positions"

A device may join any crew by its own move, with no superior in reach, and a member is shown its crew-mates' positions and its units' messages. A thief who makes that move sends the same packets as a firefighter who has walked over.
So the old promise can hold only if devices are shown neither, as at `ab17874`, or if a move needs someone's leave, which a cut-off crew may not be able to get. We keep the positions, as they are how the nearest help is found.

On a net, a stranger can tell which ids are there. That is a choice: calls could name stations by changing tags, at a cost in air that we have not measured.

## "A signature is valid only from a unit above the target"

Let a post move a team from one division to another, while the first division and the team are cut off together. In one history that division orders an evacuation just before the move, and in the other just after.
No clock is shared, so the signed bytes are the same. The first order must stand on every node, so the second does too. The same goes for a cancellation.

A list of what the old superior had signed by the move would tell later signatures apart. But only that superior can make it whole, and it may be dead, or be the thief. A list that lacks a true cancellation would make an order stand again.
Where that risk is worth taking, `unit replace --stolen` makes just such a list.
