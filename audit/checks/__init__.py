"""The checks, each under the promise that it tests."""

from collections.abc import Callable

from audit.checks import (
    ages,
    calls,
    cancellations,
    caught_up,
    console,
    converged,
    counters,
    doubts,
    events,
    evidence,
    exact,
    left,
    maydays,
    moves,
    orders,
    presence,
    readers,
    repeats,
    roll_calls,
    roster,
    stale,
    telemetry,
)
from audit.checks.verdict import Verdict
from audit.model.facts import Facts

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
    "once, in order": [
        repeats.once_and_in_order,
        repeats.nothing_overtakes,
        repeats.applied_rests_on_proof,
        repeats.expired_are_skipped,
        repeats.repeats_have_reasons,
        repeats.repeats_are_needed,
        moves.moves_have_cause,
        moves.moves_last,
        moves.cancelling_moves_no_one_back,
        left.left_converges,
        left.leavers_are_named,
        left.earlier_movers_are_not_named,
        doubts.maybe_left_has_cause,
        doubts.maybe_targets_have_cause,
        doubts.crew_doubts_have_cause,
        doubts.entry_doubts_have_cause,
    ],
    "cancel wins": [cancellations.cancel_wins, cancellations.neighbours_tell_first],
    "true acknowledgments": [
        roll_calls.never_false,
        roll_calls.everyone_is_listed,
        roll_calls.complete_at_end,
        evidence.revoked_are_released,
        evidence.released_rows_match,
        evidence.whole_means_in_reach,
        cancellations.cancellations_name_the_missing,
    ],
    "converged": [
        converged.views_are_held,
        converged.rosters_are_true,
        converged.command_lists_are_true,
        converged.digests_agree,
    ],
    "exact": [exact.summaries_are_exact],
    "counted once": [presence.counted_once, presence.present_means_heard, presence.presence_follows_paths],
    "true age": [
        ages.positions_show_their_age,
        ages.summaries_show_their_age,
        ages.events_show_their_age,
        ages.commands_show_their_age,
        ages.links_show_their_silence,
    ],
    "caught up": [
        calls.writes_succeed,
        stale.current_means_heard,
        caught_up.current_means_caught_up,
        caught_up.current_means_roster_known,
        caught_up.current_means_maydays_known,
        stale.stale_reads_are_marked,
        stale.stale_names_the_unheard,
        stale.catching_up_ends,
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
        roster.revoked_are_told,
        roster.their_events_stay,
    ],
    "maydays": [
        maydays.maydays_are_true,
        maydays.maydays_have_positions,
        maydays.maydays_arrive,
        maydays.maydays_stay_up,
        maydays.clearings_hold,
        maydays.maydays_settle,
        maydays.maydays_follow_their_callers,
    ],
    "status": [
        presence.reach_follows_paths,
        presence.dead_links_stay_down,
        doubts.capability_doubts_have_cause,
        doubts.strangers_were_heard,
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


def judge(facts: Facts) -> dict[tuple[str, str], Verdict]:
    """The verdict of every check, by its promise and its name."""
    verdicts = {}
    for promise, checks in CHECKS.items():
        for check in checks:
            verdicts[promise, check.__name__] = verdict = Verdict()
            check(facts, verdict)
    return verdicts
