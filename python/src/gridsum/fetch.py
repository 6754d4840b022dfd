"""One HTTP request to a server that may be hostile.

HTTP gives a server many ways to send without end: redirects, errors, interim responses, trailers, chunk sizes. So the
limit is not on the body, but on the bytes that are taken from the socket, below every parser.
"""

import http.client
import io
import socket
import ssl
from collections.abc import Callable, Mapping
from contextlib import ExitStack, suppress
from contextvars import ContextVar
from functools import cache
from threading import Lock, Semaphore
from typing import Any

import requests
from requests.adapters import HTTPAdapter

# What a response may take besides its body: this much for headers, and a part of the body for the sizes of its chunks.
_HEADER_BYTES_MAX = 2**16
_CHUNKING_DIVISOR = 8
_ERROR_BYTES_MAX = 4096
_CONNECTING_MAX = 16
_PLACE_PAUSE_S = 0.05
TOO_LONG = "the answer is too long"

Trust = Callable[[str], ssl.SSLContext | None]
"""Whom to trust at a URL. `None` leaves it to the session, which by default trusts the public authorities."""


class Abandoned(Exception):
    """The response was not read to its end. The message says why."""


class Fetcher:
    """Takes its settings from a session, but does not send through it: a session reads redirects, and keeps cookies."""

    def __init__(self, session: requests.Session, timeout_s: float, trust_for: Trust) -> None:
        self._session = session
        self._timeout_s = timeout_s
        self._trust_for = trust_for
        # Each has connections of its own, even where two cards have one host.
        self._adapter = cache(_BoundedAdapter)

    def get(
        self,
        base: str,
        path: str,
        query: Mapping[str, str],
        token: str | None,
        limit: "Limit",
        accept: str | None = None,
    ) -> tuple[int, bytes]:
        """The status and the body. Nothing is decompressed, and no redirect is followed."""
        url = base.rstrip("/") + path
        headers = {"Accept-Encoding": "identity"} | ({} if token is None else {"Authorization": f"Bearer {token}"})
        headers |= {} if accept is None else {"Accept": accept}
        request = self._session.prepare_request(requests.Request("GET", url, headers, params=dict(query)))
        # Left out, the session's `verify` would give way to the environment's REQUESTS_CA_BUNDLE.
        settings: Any = self._session.merge_environment_settings(url, {}, True, self._session.verify, None)
        mounted = self._session.get_adapter(url)
        adapter = self._adapter(self._trust_for(base)) if isinstance(mounted, HTTPAdapter) else mounted
        _limit.set(limit)
        with adapter.send(request, timeout=self._timeout_s, **settings) as response:
            bytes_max = limit.body_bytes_max if response.status_code == 200 else _ERROR_BYTES_MAX
            body = bytearray()
            # `requests` leaves `raw` as it came, and decompresses only what is read through the response itself.
            while chunk := response.raw.read(2**16):
                body += chunk
                if len(body) > bytes_max:
                    raise Abandoned(TOO_LONG)
            return response.status_code, bytes(body)


class Limit:
    """How much one response may take, and the means to end it from another thread."""

    def __init__(self, body_bytes_max: int) -> None:
        self.body_bytes_max = body_bytes_max
        self._bytes_left = _HEADER_BYTES_MAX + body_bytes_max + body_bytes_max // _CHUNKING_DIVISOR
        self._is_cancelled = False
        self._socket: socket.socket | None = None
        self._lock = Lock()

    def cancel(self) -> None:
        """Wakes the thread that waits for the response. One that is still connecting stops as soon as it has."""
        with self._lock, suppress(OSError):
            self._is_cancelled = True
            if self._socket is not None:
                # Shutting down a copy leaves the state of TLS to the thread that is using it.
                with socket.socket(fileno=socket.dup(self._socket.fileno())) as copy:
                    copy.shutdown(socket.SHUT_RDWR)

    def watch(self, sock: socket.socket | None) -> None:
        """Names the socket that the response comes from, or none once that may carry another request."""
        with self._lock:
            self._socket = sock
        if self._is_cancelled:
            self.cancel()

    def spend(self, count: int) -> None:
        self._bytes_left -= count
        if self._bytes_left < 0:
            raise Abandoned(TOO_LONG)
        if self._is_cancelled:
            raise Abandoned("the answer is no longer needed")


# That of the request which this thread is making. The libraries in between have no way to pass it down.
_limit: ContextVar[Limit] = ContextVar("limit")


class _BoundedReader(io.RawIOBase):
    def __init__(self, sock: socket.socket, stream: io.RawIOBase) -> None:
        self._stream = stream
        self._limit = _limit.get()
        self._limit.watch(sock)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        self._limit.spend(0)
        count = self._stream.readinto(buffer) or 0
        self._limit.spend(count)
        return count

    def close(self) -> None:
        self._limit.watch(None)
        self._stream.close()
        super().close()


class _BoundedResponse(http.client.HTTPResponse):
    def __init__(self, sock: socket.socket, *args: Any, **kwargs: Any) -> None:
        super().__init__(sock, *args, **kwargs)
        self.fp = io.BufferedReader(_BoundedReader(sock, self.fp.detach()))


class _BoundedAdapter(HTTPAdapter):
    def __init__(self, trust: ssl.SSLContext | None) -> None:
        super().__init__()
        self._trust = trust

    def build_connection_pool_key_attributes(self, request: Any, verify: Any, cert: Any = None) -> Any:
        if self._trust is None:
            return super().build_connection_pool_key_attributes(request, verify, cert)
        host, pool = super().build_connection_pool_key_attributes(request, True, cert)
        return host, {**pool, "ssl_context": self._trust}

    def cert_verify(self, conn: Any, url: Any, verify: Any, cert: Any) -> None:
        # It would add the public authorities to the context.
        if self._trust is None:
            super().cert_verify(conn, url, verify, cert)  # type: ignore[no-untyped-call]

    def get_connection_with_tls_context(self, *args: Any, **kwargs: Any) -> Any:
        pool: Any = super().get_connection_with_tls_context(*args, **kwargs)
        pool.ConnectionCls = _bounded(pool.ConnectionCls)
        return pool


@cache
def _bounded(connection: Any) -> Any:
    """The same kind of connection, be it plain, TLS or by a proxy, with bounded responses."""
    if connection.response_class is _BoundedResponse:
        return connection

    class Bounded(connection):  # type: ignore[misc]
        response_class = _BoundedResponse

        def connect(self) -> None:
            limit, places = _limit.get(), _places(self.host, self.port)
            while not places.acquire(timeout=_PLACE_PAUSE_S):
                limit.spend(0)
            with ExitStack() as self._connecting:
                self._connecting.callback(places.release)
                super().connect()

        def _new_conn(self) -> socket.socket:
            sock: socket.socket = super()._new_conn()
            # TLS takes the socket itself over, so a copy is watched through the handshake.
            limit, copy = _limit.get(), self._connecting.enter_context(sock.dup())
            self._connecting.callback(limit.watch, None)
            limit.watch(copy)
            return sock

    return Bounded


@cache
def _places(_host: str, _port: int) -> Semaphore:
    """Nothing can end a wait for a host that is cut off. So only a few threads and sockets are spent on each."""
    return Semaphore(_CONNECTING_MAX)
