"""A node that has lost its disk gives its picture as current only when it is."""

from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.record import Call, Fault
from audit.tree import chain, parent, tier, within


def _reads_after(facts: Facts, loss: Fault, calls: list[Call]) -> list[Call]:
    later = [call for call in calls if [call.node] == loss.nodes and call.start > loss.end]
    return [call for call in later if not facts.disks.lost_between(call.node, loss.end, call.end)]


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
            neighbours = [home] if home != node else [u for u in facts.tree.units if node == parent(u)]
            neighbours += chain(home)[1:2] if home == node else []
            reached = {n for n in neighbours if facts.paths.link_stayed_up(node, n, (loss.end, call.end))}
            listed = {item["id"] for item in call.reply["commands"]}
            for command in lasting:
                had = (c for c in command.shown if c.node in reached and c.end < loss.end)
                in_line = within(home, command.target) or within(command.target, home)
                if in_line and any(facts.disks.lost_at(c.node, c.end) > call.end for c in had):
                    verdict.expect(command.id in listed, call, "is given as current without", command)
