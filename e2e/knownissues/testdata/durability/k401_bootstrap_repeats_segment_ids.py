#!/usr/bin/env python3
"""Trigger: every node loses its registers but not its chunk files, and has a `bootstrap` file at its next start.
The name of a lost stream is then published again.
Expected: reads return the new broadcast. Got: they also return bytes of the lost one.
In the control, the nodes first start once without that file.
"""
import sys
sys.dont_write_bytecode = True
from support.testbed import *


def main():
    cluster = Cluster()
    a, _, _ = cluster.start_nodes()
    lost = publish_stream(a, "reused", 100, 7000)
    for node in cluster.nodes:
        node.kill_process()
        shutil.rmtree(f"{node.data_directory}/registers")
    if IS_CONTROL:
        for node in cluster.nodes:
            node.start_process()
        require_condition(wait_until(lambda: all(b"records may be lost" in node.send_request("/readyz")[1] for node in cluster.nodes), 30),
                          "/readyz does not report lost records")
        for node in cluster.nodes:
            node.kill_process()
    for node in cluster.nodes:
        open(f"{node.data_directory}/bootstrap", "w").close()
    cluster.start_nodes()
    require_condition(a.read_stream("reused")[0] == 404, "the record was not lost")

    encoder = Encoder("reused")
    encoder.connect_with_retries(a)
    encoder.send_chunks(20, 10_000)
    encoder.wait_for_acks()
    status, body = a.read_stream("reused", f"?offset={encoder.first_offset + 7500}&end_offset={encoder.first_offset + 9500}")
    source = "the new broadcast" if body == encoder.sent[7500:9500] else "the lost broadcast" if body == lost[7500:9500] else body[:100]
    check_result("source of bytes 7500 to 9500", "the new broadcast", f"status {status}, {source}", source == "the new broadcast")


run_case(main)
