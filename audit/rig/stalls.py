"""The relay runs in the audit's process, so a machine that starves the audit silences every radio."""

import asyncio

from audit.record import Fault, Recorder

BEAT_S = 0.1
LATE_S = 0.5
"""A beat that comes this late was starved."""
RECOVERED_S = 1
"""Late beats that are closer than this are one stall."""
STALL_S = 4
"""Shorter ones are no worse than a run of lost packets, and excuse nothing."""


class Stalls:
    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._beat = recorder.now()
        self._stall: Fault | None = None
        self._last_end = 0.0

    def beat(self) -> None:
        before, now = self._beat, self._recorder.now()
        self._beat = now
        if now - before > LATE_S:
            self._stall = Fault("stall", [], self._stall.start if self._stall else before, now)
        if stall := self._stall:
            counts = stall.end - stall.start >= STALL_S
            if counts:
                self._last_end = stall.end
            if now - stall.end > RECOVERED_S:
                self._stall = None
                if counts:
                    self._recorder.write(stall)

    async def watch(self) -> None:
        while True:
            await asyncio.sleep(BEAT_S)
            self.beat()

    async def until_quiet_for(self, seconds: float) -> None:
        """Waits that long, and starts again after each stall."""
        since = self._recorder.now()
        while self._stall or self._recorder.now() < max(since, self._last_end) + seconds:
            await asyncio.sleep(BEAT_S)
            self.beat()
