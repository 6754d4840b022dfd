"""Python beside an operator that takes connections and never answers."""

import socket

import requests
from gridsum.transport import Request, Transport
from known_issues import demand, known_issue


@known_issue("hung-operator-drains-python")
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
            try:
                while connection.recv(4096):
                    pass
            except TimeoutError:
                demand(False, "the connection is still open")
