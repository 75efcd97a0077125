#!/usr/bin/env python3
"""Trigger: ams/1 still runs the first release. A broadcast starts and ends on the upgraded mil/1 while `baton read --follow`
on the upgraded sto/1 is behind. The next broadcast starts on ams/1, and `baton end` ends it through mil/1. There is no fault.
Expected (R4, O16, K75, K261): the reader exits 0 with exactly the first broadcast.
Got: it also writes the second broadcast, and then exits 1 with bad_offset.
Control: the second broadcast starts on an upgraded node. $BATON_PREVIOUS must be 42c205a.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "support"))
from cluster import *

REGIONS = {"ams/1": "west", "mil/1": "south", "sto/1": "north"}
FIRST_SIZE, SECOND_SIZE = 60_000_000, 200_000


def main():
    cluster = Cluster(REGIONS, binary=get_previous_binary()).start()
    for name in ("mil/1", "sto/1"):
        cluster[name].stop()
        cluster[name].start(BATON)
        cluster.wait_until_ready()

    def start_client(name, *arguments):
        environment = {"BATON_SERVER": cluster[name].url, "BATON_TOKEN": cluster.token, "BATON_CA_FILE": cluster.ca_file}
        return subprocess.Popen([BATON, *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=environment)

    def start_broadcast(name, size, end_offset):
        def is_committed():
            status, body = cluster[name].send_request("/v1/streams/news")
            return status == 200 and json.loads(body)["committed_offset"] == end_offset
        publisher = start_client(name, "publish", "news")
        publisher.stdin.write(generate_payload(size))
        publisher.stdin.flush()
        require_condition(wait_until(is_committed, 30), f"offset {end_offset} was not committed")
        return publisher

    first = start_broadcast("mil/1", FIRST_SIZE, FIRST_SIZE)
    reader = start_client("sto/1", "read", "--follow", "news")
    time.sleep(2)
    first.communicate(timeout=20)
    require_condition(first.returncode == 0, "the first broadcast did not end")
    time.sleep(1)
    start_broadcast("mil/1" if IS_CONTROL else "ams/1", SECOND_SIZE, FIRST_SIZE + SECOND_SIZE)
    outputs = []
    thread = start_thread(lambda: outputs.extend(reader.communicate(timeout=40)))
    thread.join(5)
    cluster.require_success("end", "news", servers=["mil/1"])
    thread.join()
    check_result("baton read --follow", f"exit 0 after {FIRST_SIZE} bytes", f"exit {reader.returncode} after {len(outputs[0])} bytes: {outputs[1].decode()[-200:]!r}",
                 reader.returncode == 0 and len(outputs[0]) == FIRST_SIZE)


run_case(main)
