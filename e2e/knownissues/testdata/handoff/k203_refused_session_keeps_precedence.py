#!/usr/bin/env python3
"""Trigger: new sessions race with the frequent handoffs of a stream's publisher. Three sites, no fault.
Expected: every Hello gets Resume or session_replaced within 2 s (B6, C8, C14).
Got: unavailable after over 1.5 s, or a later answer. --control has the handoffs of one session only."""
import random, sys, time
sys.dont_write_bytecode = True
from support.clients import Session
from support.testbed import IS_CONTROL, Cluster, check_result, run_case, start_thread

DURATION_S, STREAM_COUNT = 50, 20


def run_session(cluster, stream, deadline, results):
    session = Session(cluster, stream, 200)
    while time.monotonic() < deadline:
        previous, connection = session.connection, session.connect(random.choice("abc"))
        if previous:
            previous.close()
        elapsed_s = (connection.resumed_at or connection.closed_at or time.monotonic()) - connection.hello_at
        code = (connection.refusal or {}).get("code")
        results.append(is_ok := elapsed_s < 2 and bool(connection.resume or code in ("session_replaced", "lease_lost")))
        if not is_ok:
            print(f"attempt {session.attempt} on {connection.site}: {connection.describe_outcome()}: {(connection.refusal or {}).get('message')}", flush=True)
        if code == "session_replaced":
            return
        session.send_chunks(2)
        time.sleep(random.choice([0, random.uniform(0, 0.3)]))


def run_stream(cluster, stream, deadline, results):
    while time.monotonic() < deadline:
        start_thread(run_session, cluster, stream, deadline, results)
        time.sleep(DURATION_S if IS_CONTROL else random.expovariate(2))


def main():
    cluster, results = Cluster("abc", {"ab": 120, "ac": 20, "bc": 80}), []
    deadline = time.monotonic() + DURATION_S
    for index in range(STREAM_COUNT):
        start_thread(run_stream, cluster, f"race-{index}", deadline, results)
    time.sleep(DURATION_S + 3)
    check_result(f"late or refused Hellos among {len(results)}", 0, results.count(False), all(results))


run_case(main)
