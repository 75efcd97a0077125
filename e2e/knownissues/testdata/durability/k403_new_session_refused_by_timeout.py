#!/usr/bin/env python3
"""Trigger: a new session, without `optimistic`, loses its connection after `Session`. Before it resumes, the previous
session's broadcast times out, or the previous session reconnects. No other session is created.
Expected: `Resume`. Got: the final `session_replaced`. In the control, both events precede `Session`.
"""
import sys
sys.dont_write_bytecode = True
from support.testbed import *


class InterruptedEncoder(Encoder):
    def wait_for_frame(self, expected_type):
        body = super().wait_for_frame(expected_type)
        if expected_type == SESSION:
            self.close()
            raise ConnectionAbortedError
        return body


def main():
    a, b, _ = Cluster("broadcasts: {timeout: 3s}").start_nodes()
    for stream in ("timeout", "reconnect"):
        previous, encoder = Encoder(stream), InterruptedEncoder(stream)
        previous.connect_with_retries(a)
        previous.send_chunks(10, 1000)
        previous.wait_for_acks()
        previous.close()

        def raise_epoch():
            if stream == "reconnect":
                previous.connect_with_retries(b)
            else:
                require_condition(wait_until(lambda: b.get_json("/v1/streams/timeout").get("state") == "ended", 90), "no timeout within 90 s")

        if IS_CONTROL:
            raise_epoch()
        try:
            encoder.connect(a)
        except ConnectionAbortedError:
            pass
        if not IS_CONTROL:
            raise_epoch()
        try:
            outcome = f"Resume at {encoder.connect_with_retries(b)}"
        except Refusal as refusal:
            outcome = str(refusal)
        check_result(f"first takeover after a {stream}", "Resume at 10000", outcome, outcome == "Resume at 10000")


run_case(main)
