#!/usr/bin/env python3
"""Trigger: the epoch is read while a session is empty, and the end with that epoch arrives just after its first ack. No fault.
Expected: a request that gets 409 has no effect (R1, E10). Got: 409, and the later broadcast's publisher gets lease_lost.
--control sends the end 1 s after the ack."""
import sys, time
sys.dont_write_bytecode = True
from support.clients import Session
from support.testbed import IS_CONTROL, Cluster, check_result, require_setup, run_case, wait_until


def main():
    cluster, displaced_count = Cluster("abc", {"bc": 20}, 120), 0
    for index in range(8):
        session = Session(cluster, f"news-{index}", 1000)
        connection = session.require_connection("a")
        epoch = cluster.get_epoch("b", session.stream)
        session.commit_chunks(1)
        time.sleep(1 if IS_CONTROL else 0)
        status, _ = cluster.send_request("b", "POST", f"/v1/streams/{session.stream}/end?epoch={epoch}")
        require_setup(status == 409, f"the end got status={status}, expected 409")
        session.send_chunks(1)
        displaced_count += wait_until(lambda: connection.refusal, 1)
        connection.close()
    check_result("publishers of 8 that a refused end disconnected", 0, displaced_count, displaced_count == 0)


run_case(main)
