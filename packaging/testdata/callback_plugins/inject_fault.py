"""Logs the start of each task to shared/events. Before the task FAULT_TASK_INDEX, it powers off FAULT_HOST or, without one, interrupts the playbook."""
import faulthandler
import os
import signal
import subprocess

from ansible.plugins.callback import CallbackBase


class CallbackModule(CallbackBase):
    CALLBACK_VERSION = 2.0
    CALLBACK_TYPE = "notification"
    CALLBACK_NAME = "inject_fault"
    task_index = -1

    def v2_playbook_on_play_start(self, play):
        self.is_remote = play.hosts in ("baton", ["baton"])

    def v2_playbook_on_task_start(self, task, is_conditional):
        self.task_index += 1
        with open("shared/events", "a") as events:
            print("task", "remote" if self.is_remote else "local", file=events)
        if str(self.task_index) != os.environ.get("FAULT_TASK_INDEX"):
            return
        host = os.environ["FAULT_HOST"]
        if host:
            subprocess.run(["ssh", host, "systemctl power-off"], check=True)
            open("shared/down-" + host, "w").close()
        else:
            # Ansible 2.20 can deadlock here, if it kills a worker that holds the lock of its result queue. An operator would kill it.
            faulthandler.dump_traceback_later(60, exit=True, file=2)
            signal.raise_signal(signal.SIGINT)
