"""After the quiet minute, every node's rosters and command lists are the same, and true."""

from collections import defaultdict

from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.model.registers import possible
from audit.model.writes import Command
from audit.record import Json
from audit.tree import tier, within


def other_capabilities(facts: Facts) -> dict[str, Json]:
    """For each device that asks its holder at the end, the other set. `capability_doubts_have_cause` checks it."""
    statuses = (call for call in facts.final_reads("status") if "maybe_capabilities" in call.reply)
    return {call.node: call.reply["maybe_capabilities"] for call in statuses}


def capabilities(facts: Facts) -> dict[str, Json]:
    """Each device's capabilities by its own word, which `devices_keep_their_word` checks."""
    rows = ((call.node, row) for call in facts.final_reads("roster") for row in call.reply["members"])
    return defaultdict(dict, {node: row["capabilities"] for node, row in rows if row["device"] == node})


def devices_keep_their_word(facts: Facts, verdict: Verdict) -> None:
    """A device's crew and capabilities are the last that it saved, or ones that a lost disk allows."""
    own = capabilities(facts)
    for device in facts.tree.devices:
        crews = facts.crews(device, facts.final_at, facts.end)
        verdict.expect(
            facts.final_crews[device] in crews, device, "is in", facts.final_crews[device], "not", crews
        )
        changes = facts.changes(
            facts.radios.rows[device]["capabilities"],
            [(c.body, c) for c in facts.writes.saved(device, "capabilities")],
        )
        allowed: list[Json] = possible(changes, facts.final_at, facts.end)
        verdict.expect(own[device] in allowed, device, "can do", own[device], "not one of", allowed)


def views_are_held(facts: Facts, verdict: Verdict) -> None:
    for node in facts.tree.nodes:
        status = facts.final[node, "/v1/status"]
        verdict.expect(status.ok and status.reply["state"] == "ready", node, "is not ready at the end")
        above = facts.final_chain(node)
        for unit in facts.tree.units:
            in_line = unit in above or within(unit, node)
            in_division = node == "ic" or within(unit, above[-2])
            for part, due in (("roster", in_division), ("summary", in_line), ("commands", in_line)):
                call = facts.final[node, f"/v1/{part}?unit={unit}"]
                verdict.expect(call.ok or (call.status == 404 and not due), call, "failed:", call.reply)


def _enrolled_codes(facts: Facts) -> dict[str, str]:
    """What each enrolled radio's ids begin with. For one that saved no event, all must give the same code."""
    rows = (row for call in facts.final_reads("roster") for row in call.reply["members"])
    shown = {row["device"]: row.get("radio", "") for row in rows}
    used = {
        device: event.reply["id"].split(".")[0]
        for device in facts.tree.late
        for event in facts.writes.saved(device, "events")
    }
    return {device: used.get(device, shown.get(device, "")) for device in facts.tree.late}


def rosters_are_true(facts: Facts, verdict: Verdict) -> None:
    codes, in_doubt = _enrolled_codes(facts), other_capabilities(facts)
    own, signs = capabilities(facts), facts.record.notes["roster"].value["signs"]
    for call in facts.final_reads("roster"):
        true = [
            {
                "device": device,
                "crew": facts.final_crews[device],
                "present": True,
                "kind": facts.radios.rows[device]["kind"],
                "capabilities": own[device],
                **({"doubts": ["maybe_capabilities"]} if device in in_doubt else {}),
                **({"radio": codes[device]} if device in codes else {}),
            }
            for device in sorted(facts.members(call.query["unit"]), key=lambda device: str(signs[device]))
        ]
        rows = [
            {**row, "doubts": [doubt["code"] for doubt in row["doubts"]]} if "doubts" in row else row
            for row in call.reply["members"]
        ]
        extra, lacking = [row for row in rows if row not in true], [row for row in true if row not in rows]
        verdict.expect(rows == true, call, "has", extra, "in place of", lacking)


def digests_agree(facts: Facts, verdict: Verdict) -> None:
    holders: dict[tuple[str, str], dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
    for call in facts.final_reads("roster"):
        holders[call.query["unit"], "roster_digest"][call.reply["digest"]].append(call.node)
    for call in facts.final_reads("summary"):
        for name in ("roster_digest", "commands_digest"):
            holders[call.query["unit"], name][call.reply[name]].append(call.node)
    expiring = [
        c for c in facts.commands.values() if facts.expires_near_end(c) and not facts.must_not_stand(c)
    ]
    for (unit, name), values in holders.items():
        if name == "roster_digest" or not any(_in_line(facts, unit, c.target) for c in expiring):
            verdict.expect(len(values) == 1, name, "of", unit, "differs:", _disagreement(values))


def _disagreement(values: dict[str, list[str]]) -> dict[str, list[str]]:
    return {value: sorted(set(nodes))[:6] for value, nodes in values.items()}


def _in_line(facts: Facts, a: str, b: str) -> bool:
    return a in facts.final_chain(b) or b in facts.final_chain(a)


def _holds(facts: Facts, node: str, command: Command) -> bool:
    strike_teams = [unit for unit in facts.final_chain(node) if tier(unit) == "strike"]
    in_team = any(team in facts.final_chain(command.target) for team in strike_teams)
    return in_team or _in_line(facts, node, command.target)


def command_lists_are_true(facts: Facts, verdict: Verdict) -> None:
    """Where a lost disk leaves a command's fate open, all must agree with `ic`, which holds them all."""
    at_ic = facts.final["ic", "/v1/commands?unit=ic"]
    standing_at_ic = {item["id"] for item in at_ic.reply["commands"]} if at_ic.ok else set()
    for command in facts.commands.values():
        dead = facts.must_not_stand(command)
        if not dead and facts.expires_near_end(command):
            continue
        stands = facts.must_stand(command) or (not dead and command.id in standing_at_ic)
        # The manual does not say where a command is listed once its device has left the issuer's unit,
        # or has been revoked.
        left = tier(command.target) == "device" and command.issuer not in facts.final_chain(command.target)
        left |= command.target not in facts.tree.nodes
        wrongly_listed, lacking = set(), set()
        for call in facts.final_reads("commands"):
            listed = any(item["id"] == command.id for item in call.reply["commands"])
            binds = _in_line(facts, call.query["unit"], command.target)
            if listed and not (stands and (binds or left)):
                wrongly_listed.add(call.node)
            if not listed and stands and binds and not left and _holds(facts, call.node, command):
                lacking.add(call.node)
        verdict.expect(not wrongly_listed, command, "is wrongly listed by", sorted(wrongly_listed))
        verdict.expect(not lacking, command, "is missing from the lists of", sorted(lacking))
