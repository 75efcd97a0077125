#!/usr/bin/env python3
"""Trigger: a node that still runs $BATON_PREVIOUS loses its chunk files and keeps its index. Another node is declared lost.
Expected: three copies of every segment once `declare-lost` exits with 0. Got: two. The control upgrades that node too.
"""
import sys
sys.dont_write_bytecode = True
from support.testbed import *


def main():
    previous_binary = os.environ["BATON_PREVIOUS"]
    require_condition(previous_binary, "BATON_PREVIOUS must be the path of an earlier release")
    cluster = Cluster(sites="abcde", binary=previous_binary)
    for node in cluster.nodes:  # The first release's `baton init` reads no overrides.
        node.data_directory = f"{cluster.directory}/cluster/nodes/{node.name}/data"
    lost, coordinator, damaged, *others = cluster.start_nodes()
    contents = {f"news-{index}": publish_stream(damaged, f"news-{index}", 1, 20_000 + index) for index in range(20)}
    expected_count = 3 * len(contents)

    def count_copies(nodes):
        return sum(node.count_stored_streams(contents) for node in nodes)

    is_replicated = wait_until(lambda: count_copies(cluster.nodes) == expected_count, 30, 1)
    require_condition(is_replicated, f"copy_count={count_copies(cluster.nodes)}, expected {expected_count}")
    for node in (coordinator, *others, damaged):
        node.stop_process()
        if node is damaged:
            for path in node.list_chunk_files():
                os.remove(path)
        if node is not damaged or IS_CONTROL:
            node.binary = sys.argv[1]
        node.start_process()
        node.wait_until_ready()
    lost.kill_process()
    time.sleep(8)  # declare-lost refuses a node that was reachable recently.
    status, output = cluster.run_cli(coordinator, "cluster", "declare-lost", lost.name, "--accept-data-loss")
    require_condition(status == 0, f"declare-lost exited with {status}: {output}")
    copy_count = count_copies((coordinator, damaged, *others))
    check_result(f"copies of {len(contents)} segments at exit status 0", expected_count, copy_count, copy_count >= expected_count)


run_case(main)
