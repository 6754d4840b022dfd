"""Asking operators, any of which may be down, slow or lying."""

import json
import logging
import random
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from queue import Empty, SimpleQueue
from threading import Thread
from typing import TypeVar

import requests
import urllib3

from .errors import Invalid, Unavailable
from .fetch import Abandoned, Fetcher, Limit, Trust

T = TypeVar("T")
log = logging.getLogger("gridsum")

# Asking a second operator too soon only costs it an answer; asking too late lets a silent one set the pace.
_HEDGE_S = 1.0
# A large answer gets more time. Below the first rate the next operator is asked; below the second this one is dropped.
_BYTES_PER_S_USUAL = 10_000_000
_BYTES_PER_S_MIN = 500_000


@dataclass(frozen=True)
class Request:
    path: str
    bytes_max: int
    """A longer answer is dropped, so that a liar cannot fill the memory."""
    query: Mapping[str, str] = field(default_factory=dict)
    public: bool = False
    """It takes no token, and is shown none: these are asked before we know who is at an address now."""
    bytes_usual: int | None = None
    """How long a true answer tends to be, if that is far below `bytes_max`."""
    accept: str | None = None


@dataclass(frozen=True)
class Answer:
    url: str
    body: bytes = b""
    status: int | None = None
    trouble: str | None = None

    @property
    def is_denial(self) -> bool:
        """Only a node's 404 shows anything. Other servers' errors have fewer members, or more."""
        if self.status != 404:
            return False
        problem = _problem(self.body)
        return isinstance(problem.pop("detail", None), str) and problem == {"title": "Not Found", "status": 404}


class Transport:
    def __init__(
        self,
        session: requests.Session,
        token_for: Callable[[str], str | None],
        timeout_s: float,
        trust_for: Trust = lambda _: None,
    ) -> None:
        """`token_for` gives the token of whoever is at a URL, so that no operator sees another's."""
        self._fetcher = Fetcher(session, timeout_s, trust_for)
        self._token_for = token_for
        self._timeout_s = timeout_s
        self._ranks: dict[str, float] = {}
        self._spent_s: dict[str, float] = {}

    def first(self, urls: Sequence[str], request: Request, verify: Callable[[bytes], T]) -> T:
        """What `verify` makes of the first answer for which it does not raise `Invalid`."""
        troubles: list[str] = []
        for value in self.verified(urls, request, verify, troubles):
            return value
        raise unavailable(request, troubles)

    def verified(
        self,
        urls: Sequence[str],
        request: Request,
        verify: Callable[[bytes], T],
        troubles: list[str],
        *,
        at_once: bool = False,
    ) -> Iterator[T]:
        """Every answer that verifies. What came in place of the others is added to `troubles`."""
        for answer in self.answers(urls, request, at_once=at_once):
            if answer.trouble is not None:
                troubles.append(f"{answer.url}: {answer.trouble}")
                continue
            try:
                value = verify(answer.body)
            except Invalid as error:
                self.distrust(answer.url, request, error)
                troubles.append(f"{answer.url}: {error}")
            else:
                yield value

    def answers(self, urls: Sequence[str], request: Request, *, at_once: bool = False) -> Iterator[Answer]:
        """One answer for each URL, as they arrive. The next is asked only when the caller is left waiting.

        The requests that are still under way are ended as soon as the caller lets go of the iterator.
        """
        # The random start spreads readers over the operators.
        unasked = deque(sorted(urls, key=lambda url: self._ranks.setdefault(url, random.random())))
        hedge_s = 0 if at_once else _HEDGE_S + (request.bytes_usual or request.bytes_max) / _BYTES_PER_S_USUAL
        arrivals: SimpleQueue[Answer] = SimpleQueue()
        waiting: set[str] = set()
        deadline = 0.0
        with ExitStack() as under_way:
            while unasked or waiting:
                if unasked and arrivals.empty():
                    url, limit = unasked.popleft(), Limit(request.bytes_max)
                    waiting.add(url)
                    under_way.callback(limit.cancel)
                    deadline = time.monotonic() + self._timeout_s + request.bytes_max / _BYTES_PER_S_MIN
                    # A daemon, so that an operator that takes no connection cannot keep the program from ending.
                    Thread(target=self._deliver, args=(url, request, limit, arrivals), daemon=True).start()
                try:
                    answer = arrivals.get(timeout=hedge_s if unasked else max(0, deadline - time.monotonic()))
                except Empty:
                    if not unasked:
                        break
                    if not at_once:
                        self._demote(url)
                    continue
                waiting.discard(answer.url)
                if answer.trouble is not None:
                    self._demote(answer.url)
                yield answer
        yield from (Answer(url, trouble="too slow") for url in waiting)

    def distrust(self, url: str, request: Request, error: Invalid) -> None:
        log.warning("%s gave a wrong answer to %s: %s", url, request.path, error)
        self._demote(url)

    def charge(self, url: str, seconds: float) -> None:
        """In a long run of requests, one that always answers just before the next is asked must not set the pace."""
        self._spent_s[url] = self._spent_s.get(url, 0) + seconds
        if self._spent_s[url] >= _HEDGE_S:
            self._spent_s[url] = 0
            self._demote(url)

    def _demote(self, url: str) -> None:
        self._ranks[url] = max(self._ranks.copy().values()) + 1

    def _deliver(self, url: str, request: Request, limit: Limit, arrivals: SimpleQueue[Answer]) -> None:
        token = None if request.public else self._token_for(url)
        try:
            status, body = self._fetcher.get(url, request.path, request.query, token, limit, request.accept)
        except Abandoned as why:
            arrivals.put(Answer(url, trouble=str(why)))
        except requests.exceptions.SSLError:
            arrivals.put(
                Answer(url, trouble="its certificate is not trusted; pass the authority that its card names in `ca`")
            )
        except (OSError, OverflowError, ValueError, urllib3.exceptions.HTTPError) as error:
            arrivals.put(Answer(url, trouble=f"unreachable ({type(error).__name__})"))
        else:
            arrivals.put(Answer(url, body, status, None if status == 200 else f"{status} {_detail(body)}"))


def unavailable(request: Request, troubles: Sequence[str]) -> Unavailable:
    return Unavailable("\n  ".join((f"too few operators gave a good answer to {request.path}:", *sorted(troubles))))


def _problem(body: bytes) -> dict[str, object]:
    try:
        problem = json.loads(body)
    except (ValueError, RecursionError):
        return {}
    return problem if isinstance(problem, dict) else {}


def _detail(body: bytes) -> str:
    problem = _problem(body)
    return repr(problem["detail"]) if "detail" in problem else "with no explanation"
