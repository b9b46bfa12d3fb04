"""A service for failover tests. Each node stores keys in a log file, and a key lives on one node.

A reply holds the time just before it was sent. The servers and the client log what they could notice
of a power loss. With FLUSH=no, the servers never flush. With ORDER, they write as `concurrent_writes.py` does.
"""

import contextlib
import itertools
import json
import os
import socket
import sys
import threading
import time

import concurrent_writes

PORT = 7000
PEERS = os.environ["FLUSHLINE_PEERS"].split(",")
IS_FLUSHING = os.environ.get("FLUSH") != "no"
OUTPUT_LOCK = threading.Lock()


def write_line(descriptor, text):
    with OUTPUT_LOCK:
        os.write(descriptor, f"{text}\n".encode())


def read_records():
    with open("log", "rb") as log:
        return [line.strip(b"\0").decode() for line in log.read().split(b"\n")[:-1]]


def write_asynchronously(key):
    """Each key has a block of the log, which must exist."""
    concurrent_writes.BUFFER[:] = f"\n{key}\n".encode().ljust(concurrent_writes.BLOCK_BYTES, b"\0")
    log, offset = os.open("log", os.O_WRONLY | os.O_DIRECT), int(key.split("-")[1]) * concurrent_writes.BLOCK_BYTES
    concurrent_writes.write_and_flush(concurrent_writes.submit_with_aio, log, [offset])
    os.close(log)


def handle_request(request, log):
    if request == "list":
        return " ".join(read_records())
    if request == "get":
        value = next((record for record in reversed(read_records()) if record.isdigit()), "null")
        if IS_FLUSHING:
            os.fdatasync(log)
        return value
    if "ORDER" in os.environ:
        write_asynchronously(request)
        return repr(time.time())
    os.write(log, f"\n{request}\n".encode())
    if IS_FLUSHING:
        os.fdatasync(log)
        write_line(2, f"flushed {request}")
    return repr(time.time())


def serve():
    """Each connection has a process, so a process that waits for the disk holds no other connection open."""
    log = os.open("log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    write_line(2, "recovered " + " ".join(read_records()))
    if os.environ.get("REFUSE_RESTART") and any(read_records()):
        sys.exit("the log is damaged")
    listener = socket.create_server((os.environ["FLUSHLINE_ADDRESS"], PORT))
    while True:
        with listener.accept()[0] as connection:
            if os.fork() == 0:
                listener.close()
                with contextlib.suppress(ConnectionError):
                    for line in connection.makefile():
                        connection.sendall(f"{handle_request(line.strip(), log)}\n".encode())
                os._exit(0)


def connect_node(address):
    return socket.create_connection((address, PORT), timeout=1).makefile("rw", buffering=1)


def send_request(connection, request):
    connection.write(f"{request}\n")
    connection.flush()
    reply = connection.readline()
    if not reply.endswith("\n"):
        raise ConnectionError("the server closed the connection")
    return reply.strip()


def watch_idle_connection(node, connection):
    """It sends nothing, so only a FIN or a reset from the node can end the wait."""
    connection.settimeout(None)
    with contextlib.suppress(ConnectionError):
        connection.recv(1)
    write_line(2, f"closed {node} {time.time()}")


def repeat_on_node(node, perform_operation):
    while True:
        try:
            idle_connection = socket.create_connection((PEERS[node], PORT), timeout=1)
            threading.Thread(target=watch_idle_connection, args=(node, idle_connection)).start()
            connection = connect_node(PEERS[node])
            while True:
                perform_operation(connection)
                time.sleep(0.002)
        except OSError as error:
            write_line(2, "timeout" if isinstance(error, TimeoutError) else "disconnected")
            time.sleep(0.05)


def put_keys(node):
    numbers = itertools.count()

    def put_key(connection):
        key = f"n{node}-{next(numbers)}"
        send_time = send_request(connection, key)
        write_line(2, f"acknowledged {node} {send_time}")
        write_line(1, key)

    repeat_on_node(node, put_key)


def access_register(process):
    values = itertools.count(process + 1, 2)

    def perform_operation(connection):
        value = next(values)
        event = {"process": process, "f": "write" if value % 16 < 2 else "read", "value": value}
        write_line(1, json.dumps(event | {"type": "invoke"}))
        try:
            reply = send_request(connection, value if event["f"] == "write" else "get")
        except OSError:
            write_line(1, json.dumps(event | {"type": "info"}))
            raise
        result = {"value": json.loads(reply)} if event["f"] == "read" else {}
        write_line(1, json.dumps(event | result | {"type": "ok"}))

    repeat_on_node(0, perform_operation)


def start_threads(function, count):
    for index in range(count):
        threading.Thread(target=function, args=(index,)).start()
    threading.Event().wait()


match sys.argv[1]:
    case "serve":
        serve()
    case "ready":
        connect_node(os.environ["FLUSHLINE_ADDRESS"])
    case "put":
        start_threads(put_keys, len(PEERS))
    case "list":
        for peer in PEERS:
            print("\n".join(send_request(connect_node(peer), "list").split()))
    case "registers":
        start_threads(access_register, 2)
