"""Runs on a node's host. It needs only Python's standard library, and works with nodes of earlier releases."""
import argparse
import base64
import contextlib
import fcntl
import glob
import hashlib
import http.client
import json
import os
import socket
import ssl
import subprocess
import sys
import time

CONFIG_DIRECTORY = "/etc/baton"
PUBLIC_FILE_NAMES = ["baton.yaml", "ca.crt", "cluster-id", "initial-map.yaml", "node.crt"]
RUN_ID_PATH = "/run/baton-playbook-run-id"
REQUEST_TIMEOUT_S = 10
POLL_INTERVAL_S = 0.5


def run_command(*arguments):
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, universal_newlines=True).stdout.strip()


def get_main_pid():
    return int(run_command("systemctl", "show", "--value", "--property", "MainPID", "baton"))


@contextlib.contextmanager
def lock_run_id():
    """Yields the file with the ID of the only run that may restart the node.

    A run writes its ID on all hosts before it checks any. An earlier run's restart has then either ended, or will be refused.
    """
    with open(RUN_ID_PATH, "a+") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.seek(0)
        yield file


def print_installation(options):
    if options.run_id:
        with lock_run_id() as file:
            file.truncate()
            file.write(options.run_id)
    files = {}
    for name in PUBLIC_FILE_NAMES:
        with contextlib.suppress(FileNotFoundError), open(f"{CONFIG_DIRECTORY}/{name}", "rb") as file:
            content = file.read()
            # The map of 600 nodes has 80 KB, which Ansible would keep and parse for each host.
            files[name] = base64.b64encode(hashlib.sha256(content).digest() if name == "initial-map.yaml" else content).decode()
    is_enabled = os.path.lexists("/etc/systemd/system/multi-user.target.wants/baton.service")
    print(json.dumps({"files": files, "is_enabled": is_enabled, "is_running": get_main_pid() != 0}))


def send_request(listen, uses_tls, uses_proxy_protocol, headers):
    host, port = listen.rsplit(":", 1)
    with contextlib.closing(http.client.HTTPConnection(host.strip("[]") or "127.0.0.1", int(port), REQUEST_TIMEOUT_S)) as connection:
        connection.connect()
        if uses_proxy_protocol:
            connection.sock.sendall(b"PROXY UNKNOWN\r\n")
        if uses_tls:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            connection.sock = context.wrap_socket(connection.sock)
        connection.request("GET", "/readyz", headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode().strip()


def get_readiness(listen, headers):
    """Returns the status and body of /readyz, or 0 and the error. The request needs neither a firewall rule nor the CA.

    baton.yaml does not tell whether the port requires TLS or a PROXY header: the process may predate that file.
    """
    errors = []
    for uses_tls, uses_proxy_protocol in [(True, False), (True, True), (False, False), (False, True)]:
        try:
            status, body = send_request(listen, uses_tls, uses_proxy_protocol, headers)
            if status != 400:
                return status, body
        except (OSError, http.client.HTTPException) as error:
            errors.append(error)
            if isinstance(error, (ConnectionRefusedError, socket.timeout)):
                break
    return 0, str(errors[0])


def get_reason(listen):
    """Returns the reason of a failed /readyz, which requires a token."""
    token = run_command("env", f"PATH={os.environ['PATH']}:/usr/local/bin", "baton", "token", "--directory", CONFIG_DIRECTORY, "--stream", "*", "--action", "read", "--ttl", "5m")
    return get_readiness(listen, {"Authorization": "Bearer " + token})[1]


def wait_until_ready(options):
    deadline = time.monotonic() + options.timeout
    while True:
        status, reason = get_readiness(options.listen, {})
        if status == 503:
            with contextlib.suppress(subprocess.CalledProcessError):
                reason = get_reason(options.listen)
        # A node with that reason has caught up and votes, so another site may restart.
        if status == 200 or options.accept_full_disks and "no write quorum" in reason:
            return
        if time.monotonic() >= deadline:
            sys.exit(f"the node is not ready at {options.listen} after a timeout of {options.timeout:g} s: {reason}")
        time.sleep(POLL_INTERVAL_S)


def check_data_directory(options):
    """Refuses a restart that would change the disk. One site after another, that would lose every copy."""
    locks = []
    for path in glob.glob(f"/proc/{get_main_pid()}/fd/*"):
        with contextlib.suppress(FileNotFoundError):
            if os.path.basename(os.readlink(path)) == "LOCK":
                locks.append(path)
    expected = os.path.join(CONFIG_DIRECTORY, options.data_directory, "LOCK")
    advice = "restore that setting, or follow 'Erase or replace a working disk' in docs/operations.md"
    if locks and not (os.path.exists(expected) and any(os.path.samefile(path, expected) for path in locks)):
        sys.exit(f"the running node does not use data_directory={options.data_directory}: {advice}")
    if not os.path.exists(expected):
        sys.exit(f"no node has used data_directory={options.data_directory}: mount its disk, {advice}")


def check_restart(options):
    check_data_directory(options)
    if options.reload:
        run_command("systemctl", "reload", "baton")


def restart_node(options):
    with lock_run_id() as file:
        if file.read() != options.run_id:
            sys.exit("another run of restart.yaml or upgrade.yaml has started since this one, or the host has rebooted")
        run_command("systemctl", "daemon-reload")
        run_command("systemctl", "restart", "baton")
    wait_until_ready(options)


def main():
    actions = {"inspect": print_installation, "wait": wait_until_ready, "check-restart": check_restart, "restart": restart_node}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=actions)
    parser.add_argument("--listen", help="client.listen of the node")
    parser.add_argument("--data-directory", help="data_directory of the node")
    parser.add_argument("--timeout", type=float, help="the time to wait for /readyz, in seconds")
    parser.add_argument("--accept-full-disks", action="store_true", help="count a node without a write quorum as ready")
    parser.add_argument("--reload", action="store_true", help="let the service check its configuration")
    parser.add_argument("--run-id", help="the ID of the playbook's run, which inspect stores and restart requires")
    options = parser.parse_args()
    try:
        actions[options.action](options)
    except subprocess.CalledProcessError as error:
        sys.exit(f"{' '.join(error.cmd)} has exit status {error.returncode}: see journalctl -u baton")


main()
