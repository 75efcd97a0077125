#!/usr/bin/env python3
"""Trigger: an owner dies while it sends chunks of 600 KB and one replica trails. The publisher first tries site d, whose links have
2 Mbit/s, closes that connection after 1 s, and reconnects to site b, which holds the tail and has healthy links to c and e.
Expected: Resume within 2 s (B6, C8). Got: b waits until d has copied the tail for the abandoned attempt.
--control omits the attempt on d. --reader replaces it with one status request on d."""
import sys, time
sys.dont_write_bytecode = True
from support.clients import Session
from support.testbed import IS_CONTROL, Cluster, check_result, require_setup, run_case, start_thread


def main():
    cluster = Cluster("abcde", {"ab": 40, "ac": 50, "ad": 120, "ae": 120}, 30)
    session = Session(cluster, "news", chunk_bytes=600_000)
    session.require_connection("a")
    session.commit_chunks(10)
    replicas = cluster.get_status("b", "news")["segments"][-1]["replicas"]
    require_setup("b/1" in replicas and "d/1" not in replicas, f"the replicas are {replicas}")
    cluster.set_links([pair for site in "abce" for pair in ((site, "d"), ("d", site))], rate_mbit=2, queue_ms=200)
    cluster.set_links([("a", "c"), ("a", "e")], loss=1)
    cluster.set_link("b", "a", delay_ms=200)
    session.send_chunks(3)
    time.sleep(0.2)
    cluster.set_isolation("a", True)
    cluster.kill_node("a")
    time.sleep(1.5)
    if "--reader" in sys.argv:
        start_thread(cluster.send_request, "d", "GET", "/v1/streams/news")
        time.sleep(2.5)
    elif not IS_CONTROL:
        connection = session.connect("d", timeout_s=1)
        print("attempt on d:", connection.describe_outcome())
        connection.close()
    acked_offset, started_at, outcomes = session.acked_offset, time.monotonic(), []
    while time.monotonic() - started_at < 60:
        connection = session.connect("b", timeout_s=60)
        outcomes.append(connection.describe_outcome())
        if connection.resume:
            break
    elapsed_s, tail_bytes = time.monotonic() - started_at, session.acked_offset - acked_offset
    require_setup(not connection.resume or tail_bytes, "the owner left no tail")
    check_result(f"reconnect to b with a tail of {tail_bytes} bytes", "Resume within 2 s", f"{elapsed_s:.1f} s: {outcomes}", elapsed_s < 2)


run_case(main)
