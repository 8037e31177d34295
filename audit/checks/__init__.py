"""The checks, each under the promise that it tests."""

from collections.abc import Callable

from audit.checks import (
    ages,
    calls,
    caught_up,
    console,
    converged,
    counters,
    events,
    exact,
    maydays,
    orders,
    presence,
    readers,
    roll_calls,
    roster,
    telemetry,
)
from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.record import Record

CHECKS: dict[str, list[Callable[[Facts, Verdict], None]]] = {
    "saved": [
        calls.full_disk_refuses,
        events.origin_keeps,
        orders.inbox_is_durable,
        converged.devices_keep_their_word,
    ],
    "critical": [events.criticals_arrive],
    "telemetry": [
        telemetry.ranges_cover,
        telemetry.short_outages_fill_in,
        telemetry.worst_values_survive,
        telemetry.ranges_keep_the_newest,
        exact.positions_are_newest,
    ],
    "delivered": [orders.commands_arrive],
    "once, in order": [orders.once_and_in_order, orders.repeats_have_cause, orders.expired_are_skipped],
    "cancel wins": [orders.cancel_wins],
    "true acknowledgments": [
        roll_calls.never_false,
        roll_calls.everyone_is_listed,
        roll_calls.complete_at_end,
    ],
    "converged": [
        converged.views_are_held,
        converged.rosters_are_true,
        converged.command_lists_are_true,
        converged.digests_agree,
    ],
    "exact": [exact.summaries_are_exact],
    "counted once": [presence.counted_once, presence.presence_follows_paths],
    "true age": [
        ages.positions_show_their_age,
        ages.summaries_show_their_age,
        ages.events_show_their_age,
        ages.commands_show_their_age,
        ages.links_show_their_silence,
    ],
    "caught up": [
        calls.writes_succeed,
        caught_up.alone_stays_catching_up,
        caught_up.current_means_caught_up,
        caught_up.current_means_roster_known,
        caught_up.stale_reads_are_marked,
    ],
    "authentic": [
        calls.air_is_private,
        calls.frames_look_random,
        events.events_are_true,
        orders.commands_are_true,
    ],
    "roster": [
        roster.enrolled_count_at_once,
        roster.revoked_stay_uncounted,
        roster.revoked_are_shut_out,
        roster.their_events_stay,
    ],
    "maydays": [maydays.maydays_are_true, maydays.maydays_stay_up, maydays.maydays_settle],
    "status": [
        presence.reach_follows_paths,
        presence.dead_links_stay_down,
        counters.alarms_have_cause,
        counters.losses_are_counted,
        counters.counters_only_grow,
    ],
    "API": [
        console.console_reads_agree,
        calls.retries_repeat,
        calls.refusals_match,
        calls.reads_succeed,
        readers.stream_matches_lists,
        readers.streams_resume,
        readers.cursors_hold,
        calls.second_process_refused,
    ],
}


def judge(record: Record) -> dict[tuple[str, str], Verdict]:
    """The verdict of every check, by its promise and its name."""
    facts = Facts(record)
    verdicts = {}
    for promise, checks in CHECKS.items():
        for check in checks:
            verdicts[promise, check.__name__] = verdict = Verdict()
            check(facts, verdict)
    return verdicts
