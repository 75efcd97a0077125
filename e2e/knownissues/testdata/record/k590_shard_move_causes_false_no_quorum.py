#!/usr/bin/env python3
"""K590: reads get no_quorum in under 1 s during a shard move, although every node is healthy. --control moves no shard."""
import os, random, subprocess, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "support"))
from local_cluster import BATON, IS_CONTROL, Cluster, check_result, run_case, run_in_parallel, start_publisher, start_thread


def main():
    cluster = Cluster(4, lambda first, second: 20 if first // 2 == second // 2 else 120)
    publishers = run_in_parallel(lambda index: start_publisher(cluster.nodes[0], f"stream-{index}"), range(48))
    nodes = [node for node in cluster.nodes if node.site != "s1"]
    deadline, statuses, refusals = time.monotonic() + 45, [], []

    def repeat_reconnects(publisher):
        while time.monotonic() < deadline:
            publisher.close_connection()
            if publisher.connect(random.choice(nodes)):
                publisher.write_chunk(b"payload")
                time.sleep(0.1)

    def repeat_reads():
        while (start := time.monotonic()) < deadline:
            publisher = random.choice(publishers)
            status, body = random.choice(nodes).send_request("GET", f"/v1/streams/{publisher.stream}/data?offset={publisher.acked_offset}")
            statuses.append(status)
            if b"no majority of the" in body:
                refusals.append(time.monotonic() - start)
                print(f"t={time.monotonic() - deadline + 45:.3f}: status {status} after {refusals[-1]:.3f} s: {body.decode().strip()}", flush=True)

    threads = [start_thread(repeat_reconnects, publisher) for publisher in publishers] + [start_thread(repeat_reads) for _ in range(150)]
    command_count = 0
    while not IS_CONTROL and time.monotonic() < deadline:
        for arguments in (["drain", "s1", "--no-wait"], ["undrain", "s1"]):
            subprocess.run([BATON, "cluster", *arguments], check=True, capture_output=True, timeout=60)
            command_count += 1
            time.sleep(3 if "--no-wait" in arguments else 0)
    for thread in threads:
        thread.join()
    early_count = sum(duration_s < 0.9 for duration_s in refusals)
    check_result(f"no_quorum in under 0.9 s, of {len(statuses)} reads during {command_count} commands", 0, early_count, early_count == 0)


run_case(main)
