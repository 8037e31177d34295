"""The judge. It reads only a record."""

from audit.field.history import History
from audit.field.rules import messages, orders, picture, reach, reports, roll_calls, routes, safety, season
from audit.field.verdict import Verdict
from audit.record import Record


def judge(record: Record) -> Verdict:
    history, verdict = History(record), Verdict()
    for rules in (orders, roll_calls, reports, messages, picture, season):
        rules.judge(history, verdict)
    for rules in (safety, routes, reach) if "-reach" in history.plan["plan"] else ():
        rules.judge(history, verdict)
    return verdict
