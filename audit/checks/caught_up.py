"""A node that has lost its disk gives its picture as current only when it is."""

from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.model.paths import PATH_S
from audit.record import Call, Fault
from audit.tree import chain, parent, tier, within


def _reads_after(facts: Facts, loss: Fault, calls: list[Call]) -> list[Call]:
    later = [call for call in calls if [call.node] == loss.nodes and call.start > loss.end]
    return [call for call in later if not facts.disks.lost_between(call.node, loss.end, call.end)]


def _neighbours_in_reach(facts: Facts, loss: Fault, call: Call) -> set[str]:
    """The parent and child units whose links stayed up from a start until a read. A mover has none for sure."""
    node = call.node
    if tier(node) == "device":
        crews = facts.crews(node, 0, call.end)
        neighbours = list(crews) if len(crews) == 1 else []
    else:
        neighbours = [unit for unit in facts.tree.units if node == parent(unit)] + chain(node)[1:2]
    return {unit for unit in neighbours if facts.paths.link_stayed_up(node, unit, (loss.end, call.end))}


def alone_stays_catching_up(facts: Facts, verdict: Verdict) -> None:
    lists = [call for call in facts.record.calls if call.path == "/v1/commands" and call.method == "GET"]
    for loss in facts.disks.all_losses:
        cuts = [f for f in facts.record.faults if f.kind == "cut" and f.nodes == loss.nodes]
        for call in _reads_after(facts, loss, lists) if loss.disk == "empty" else []:
            if any(cut.start <= loss.end and call.end < cut.end for cut in cuts):
                verdict.expect(not call.ok, call, "is ready with an empty disk and no one in reach")


def current_means_caught_up(facts: Facts, verdict: Verdict) -> None:
    """Its list has each lasting command to its line that a parent or child in reach had shown."""
    lasting = [c for c in facts.commands.values() if facts.must_stand(c) and tier(c.target) != "device"]
    for loss in facts.disks.all_losses:
        node = loss.nodes[0]
        for call in _reads_after(facts, loss, facts.reads("commands")):
            crews = facts.crews(node, 0, call.end) if tier(node) == "device" else {node}
            if len(crews) > 1 or "unit" in call.query:
                continue
            (home,) = crews
            reached = _neighbours_in_reach(facts, loss, call)
            listed = {item["id"] for item in call.reply["commands"]}
            for command in lasting:
                had = (c for c in command.shown if c.node in reached and c.end < loss.end)
                in_line = within(home, command.target) or within(command.target, home)
                if in_line and any(facts.disks.lost_at(c.node, c.end) > call.end for c in had):
                    verdict.expect(command.id in listed, call, "is given as current without", command)


def current_means_roster_known(facts: Facts, verdict: Verdict) -> None:
    """Its roster has each device's last move, if a parent or child in reach had shown it."""
    rows = [(call, row) for call in facts.reads("roster") for row in call.reply["members"]]
    for loss in facts.disks.all_losses:
        moved = [(c, row) for c, row in rows if c.end < loss.end and row["crew"] != parent(row["device"])]
        for call in _reads_after(facts, loss, facts.reads("roster")):
            reached = _neighbours_in_reach(facts, loss, call)
            known = {
                row["device"]: row["crew"]
                for earlier, row in moved
                if earlier.node in reached and facts.disks.lost_at(earlier.node, earlier.end) > call.end
            }
            for row in call.reply["members"]:
                device = row["device"]
                if (
                    device not in facts.tree.changes
                    and device in known
                    and facts.crews(device, loss.start - PATH_S, call.end) == {known[device]}
                ):
                    verdict.expect(
                        row["crew"] == known[device],
                        call,
                        "is given as current with",
                        device,
                        "in",
                        row["crew"],
                    )
