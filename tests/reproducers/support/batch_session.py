"""A session of `flushline fs batch`."""

import contextlib
import json
import os
import select
import subprocess
import threading

REPLY_TIMEOUT_S = 150


class JsonProcess:
    """A program that answers each line of JSON with one."""

    def __init__(self, command, environment=None):
        environment = {**os.environ, **(environment or {})}
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment)
        self.buffer = b""

    def send_request(self, op, **fields):
        self.process.stdin.write(json.dumps(dict(op=op, **fields)).encode() + b"\n")
        self.process.stdin.flush()

    def read_reply(self, timeout_s=REPLY_TIMEOUT_S):
        """Returns None if no reply arrives within `timeout_s`."""
        while b"\n" not in self.buffer:
            if not select.select([self.process.stdout], [], [], timeout_s)[0]:
                return None
            data = os.read(self.process.stdout.fileno(), 1 << 16)
            if not data:
                raise EOFError("`fs batch` closed its output")
            self.buffer += data
        line, self.buffer = self.buffer.split(b"\n", 1)
        return json.loads(line)

    def execute_request(self, op, **fields):
        self.send_request(op, **fields)
        return self.read_reply()

    def execute_requests(self, requests):
        def send_requests():
            with contextlib.suppress(BrokenPipeError):
                for request in requests:
                    self.send_request(**request)

        writer = threading.Thread(target=send_requests, daemon=True)
        writer.start()
        replies = [self.read_reply() for _ in requests]
        writer.join()
        return replies

    def require_success(self, op, **fields):
        reply = self.execute_request(op, **fields)
        assert reply["ok"], f"{op} {str(fields)[:200]} returned {reply}"
        return reply

    def kill_process(self):
        self.process.kill()
        self.process.wait()


class BatchProcess(JsonProcess):
    def __init__(self, binary, cluster_directory, options="", environment=None):
        super().__init__([binary, "fs", "batch", "--cluster", cluster_directory, *options.split()], environment)
