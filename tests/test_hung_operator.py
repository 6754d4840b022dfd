"""Python beside an operator that takes connections and never answers."""

import socket
import threading
import time

import requests
from gridsum.transport import Request, Transport


def test_a_handshake_that_hangs_ends_with_its_call():
    with socket.create_server(("127.0.0.1", 0)) as hung, socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        urls = [f"https://127.0.0.1:{it.getsockname()[1]}" for it in (hung, closed)]
        transport = Transport(requests.Session(), lambda _: None, 120)
        transport._ranks = {url: rank for rank, url in enumerate(urls)}
        answers = transport.answers(urls, Request("/v1/epochs/1", 100), at_once=True)
        assert next(answers).url == urls[1]
        hung.settimeout(60)
        with hung.accept()[0] as connection:
            answers.close()
            connection.settimeout(5)
            while connection.recv(4096):
                pass


def test_an_operator_that_is_cut_off_holds_few_threads():
    # Its queue is full, so further attempts get no answer.
    with socket.create_server(("127.0.0.1", 0), backlog=0) as full, socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        urls = [f"http://127.0.0.1:{it.getsockname()[1]}" for it in (full, closed)]
        transport, before = Transport(requests.Session(), lambda _: None, 120), threading.active_count()
        for _ in range(100):
            transport._ranks = {url: rank for rank, url in enumerate(urls)}
            next(transport.answers(urls, Request("/v1/epochs/1", 100), at_once=True))
        deadline = time.monotonic() + 30
        while threading.active_count() > before + 16:
            assert time.monotonic() < deadline
            time.sleep(0.1)
