"""The filters of Baton's playbooks. Each refuses an input that it cannot interpret."""
import base64
import hashlib
import re
import shlex

import yaml
from ansible.errors import AnsibleFilterError
from cryptography import x509

VARIABLE_NAMES = ["baton_topology", "baton_directory", "baton_package", "baton_skip", "baton_ready_timeout"]


def get_site(node_name):
    return node_name.split("/")[0]


def get_host(node):
    return node.get("host") or re.sub(r"^\[|\]?:[0-9]+$", "", node["peer_address"])


def check_variable_names(names):
    """Refuses a misspelled variable, whose default would apply. Ansible stores a word without = as _raw_params."""
    unknown_names = [name for name in names if re.match(r"(?i)baton|_raw_params$|(?!ansible_).*skip", name) and name not in VARIABLE_NAMES]
    if unknown_names:
        raise AnsibleFilterError(f"unknown variables {', '.join(unknown_names)}: expected {', '.join(VARIABLE_NAMES)}, with no space in a value")


def list_nodes(topology_text, skip, variable_names):
    """Returns the nodes that skip does not name, ordered by site. skip is a list of nodes and sites, or their names with commas."""
    check_variable_names(variable_names)
    entries = yaml.safe_load(str(topology_text))["nodes"]
    nodes = [{"name": entry["name"], "site": get_site(entry["name"]), "host": get_host(entry)} for entry in entries]
    targets = skip if isinstance(skip, list) else [] if skip == "" else str(skip).split(",")
    for target in targets:
        if not any(target in (node["name"], node["site"]) for node in nodes):
            raise AnsibleFilterError(f"baton_skip has '{target}', which is neither a node nor a site of the topology")
    nodes = [node for node in nodes if node["name"] not in targets and node["site"] not in targets]
    if not nodes:
        raise AnsibleFilterError("baton_skip leaves no node of the topology")
    if len({node["host"] for node in nodes}) < len(nodes):
        raise AnsibleFilterError("two nodes of the topology have the same host, but the package runs one node per machine")
    return sorted(nodes, key=lambda node: (node["site"], node["name"]))


def find_inventory_conflict(inputs, listed_inputs, variable_names):
    """Returns a message if an inventory has added the host, or given it other inputs than those of list_nodes."""
    check_variable_names(variable_names)
    if list(inputs) == list(listed_inputs):
        return ""
    return "Use no inventory that lists the hosts of the group baton, and pass baton_skip, baton_topology and baton_directory with -e."


def decode_files(installation):
    return {name: base64.b64decode(content) for name, content in installation["files"].items()}


def list_certificates(text):
    blocks = re.findall(rb"-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----", text, re.DOTALL)
    return [x509.load_pem_x509_certificate(block) for block in blocks]


def find_cluster_conflict(files, node_path):
    def read_file(name):
        with open(f"{node_path}/{name}", "rb") as file:
            return file.read()

    advice = "Set baton_directory to the directory of the node's cluster."
    if "cluster-id" in files:
        if files["cluster-id"] != read_file("cluster-id"):
            return f"{node_path} has another cluster-id than this node. {advice}"
    elif not set(list_certificates(files["ca.crt"])) & set(list_certificates(read_file("ca.crt"))):  # 0.1 and 0.2 installed no cluster-id.
        return f"{node_path} has another CA than this node. {advice}"
    if files["initial-map.yaml"] != hashlib.sha256(read_file("initial-map.yaml")).digest():
        return f"{node_path} has another initial-map.yaml than this node. Restore the original, which the node has in /etc/baton."
    return ""


def find_conflict(installation, node_name, node_path):
    """Returns why the host is not that of node_name, or an empty string. node_path, unless empty, must be of the host's cluster."""
    files = decode_files(installation)
    if "node.crt" not in files:
        return "A node runs on this host, but /etc/baton has no node.crt." if installation["is_running"] else ""
    conflict = node_path and find_cluster_conflict(files, node_path)
    installed_name = list_certificates(files["node.crt"])[0].subject.get_attributes_for_oid(x509.NameOID.COMMON_NAME)[0].value
    if conflict or installed_name == node_name:
        return conflict
    return (f"This host has the files of node {installed_name}, expected {node_name}. Correct the topology or, "
            f"once {installed_name} is removed, stopped and erased, delete /etc/baton on the host.")


def format_settings(installation):
    """Returns the options of node.py that come from the host's baton.yaml."""
    settings = yaml.safe_load(decode_files(installation)["baton.yaml"]) or {}
    listen = (settings.get("client") or {}).get("listen") or ":7443"
    return shlex.join(["--listen", listen, "--data-directory", settings.get("data_directory") or "/var/lib/baton"])


class FilterModule:
    def filters(self):
        return {function.__name__: function for function in (list_nodes, find_inventory_conflict, find_conflict, format_settings)}
