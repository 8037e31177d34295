# Void records stay

## The problem

A [revocation of a post](stolen-posts.md) erased what its thief had signed. Each node therefore had to act on a record in the moment that it dropped it, and a node that came later had nothing to act on.
Three patches had grown round that, and each left or made a bug.

| patch | for | what it left |
| --- | --- | --- |
| A post signs a lasting `Distrust` of each key that a void change gave | [2822](bugs/2822-deeds-of-a-thiefs-relay-stand.md) | No post may have held the change ([2823](bugs/2823-orders-of-a-void-relay-that-no-post-held.md)). A second revocation may keep it, and nothing takes the `Distrust` back ([2825](bugs/2825-kept-relay-is-disowned.md)) |
| A unit puts the true radio on a rung of each order that named the void one | [2820](bugs/2820-voided-radio-takes-its-name-out-of-an-order.md) | A rung can't carry a reassignment's version ([2824](bugs/2824-reassignment-of-a-voided-radio.md)), nor a name ([2826](bugs/2826-passed-back-order-stays-partial.md)) |
| The list of deeds guesses a thief's earlier moves from the post's own record | 2202, 2217 | Deeds that a post "may have" made, and an address that the operator had to give again |

## The rule

Whether a record is void is a function of the records held, and a void record is kept.

- `Topology::with_changes` sorts changes into those that stand and those that are void, so no caller can forget to, and a start needs no step of its own. It judges in three stages: the warrants, the posts' changes, and what relays sign under the keys that those gave.
  `Replica::join_amendment` does the same for the roster.
- A key is stolen if only void changes gave it. If a second revocation keeps the change, the key holds again by the same rule.
- A void enrolment ties its id to a name. An order to that id is for the radio that has the name now, as if that had replaced it. It inherits the orders only: nothing that the thief's radio answered, cleared or banned.

## Who gets a void record

| option | why, or why not |
| --- | --- |
| Replicate them like any other | Every node would hold the same records, and nothing more would be needed. But the thief keeps the key, and could fill every disk for ever |
| Replicate the 64 with the lowest ids | The thief can grind ids, and push out the ones that matter |
| Save up to 64 that come as evidence | One captured radio fills the 64 places for good |
| Send each with what it explains | **Chosen** |

A void change travels only inside the evidence of an order, a cancellation or a clearing that its relay signed. That is kept in memory, under the cap of 64 that evidence already had, and it keeps coming.
Before, the first unit to refuse a thief's order reported it. That unit may lack the void change, so now the holders report it after each comparison.

A team forgets a retired unit of another division once no order names it, but keeps that unit's clearings. So a node that refuses a void relay's clearing sends the evidence back, and a holder of that clearing saves the change.
At first it did not save it, and the mayday then stayed closed one tier further down.
By reading, a relay on an empty disk between the two can't pass that on, as it holds neither record. The mayday is then open above it, and stays closed below.

A void enrolment is compared wherever an order that names its id is. A node takes one for each such id, and only from a unit. We had planned a cap of 64 here too. But a list can name more radios than that, and the orders held bound it already.

## Reassignments

We had planned only to keep the name `pending`, with a doubt. It turned out that the rules for a replaced radio could move the true one. One thing differs: a new radio has made no move of its own, and the true radio may have.
Its version would then beat any order to the thief's radio, and it would show as `left`. So the order counts as level with the radio's own moves, and their ages decide. If they can't, the radio asks its holder, as for any such pair.

## What we kept

`post revoke` still signs a move back before the warrant. The fold alone would now put the unit in the right place. But it would do so at once, while a move keeps the unit in both chains until its crews have heard.
It also covers a thief's move on a disk of an earlier release, which had erased the move before it.

## Wrong guesses

- The first draft called a change void whenever its signature did not hold. A change whose warrant had been lost in a salvage would then have made its relay a thief's. A change is void only if a revoked key is seen to have signed it.
- We first counted a void relay as a theft of its unit. But that decides which changes two neighbours compare, and which receipts of a message count, and only one end may hold the void change. A message now counts revoked posts instead, which all nodes know of.
  Our next try had every reader await a new receipt after a post's revocation. The upgrade test showed that a message on an old disk then stopped being `received`, so only those that hold a void relay of that unit await one.
- A void ban was at first judged by its own signature. It rests on its signer's certificate.

## What it costs

No air without a theft. After one, a node keeps the thief's records that it had, as it did before the revocation, and a start checks the signature of each change and amendment that the revocation does not keep.
Evidence of a void relay is longer by that change, about 120 B by count.

We had expected to delete about 100 lines. The rule in fact added about 180 to the node, as the two ways for a void record to travel are new. The list of deeds then lost about 60.

## Test

`void_records` in the `slow` suite gives one real node three deeds of two posts and two revocations. It does so in all 120 orders, for each choice of kept deeds, with and without a restart after each record.
The node must end with the tree, roster and trust of one that got only the deeds which stand. Five sets of deeds cover relays, radios, moves, addresses, and both posts revoked.
The first four failed before this change. The fifth was not run then.
