"""Asks executors for the public part of the cluster document. No request here carries the token."""

import asyncio
import http.client
import io
from collections.abc import Callable
from typing import Any

from .channel import CONNECT_TIMEOUT_S, open_socket, permits_machine, resolve_host
from .directory import ClusterReply, Directory, list_authority_keys, verify_reply
from .errors import ConfigError, RejectedError, create_unreachable_error
from .options import ClientOptions, Endpoint, parse_url
from .transport import ReconnectBackoff, create_tls_context

# Once a majority of the asked endpoints has replied, a search waits at most this long for the others.
GRACE_PERIOD_S = 1
# The body of `GET /v1/cluster` has the public part twice.
MAX_REPLY_BYTES = 2 << 20


class ReceivedBytes(io.BytesIO):
    """Stands in for the socket of an `HTTPResponse`."""

    def makefile(self, mode: str) -> io.BytesIO:
        return self


async def fetch_public_document(endpoint: Endpoint, ca_pem: str | None) -> tuple[bytes, Any]:
    """Returns the body of the reply, and the server's certificate if it has one."""
    host, port, is_secure = parse_url(endpoint)
    tls_context = create_tls_context(ca_pem, "http/1.1") if is_secure else None
    addresses = await resolve_host(host, port)
    async with asyncio.timeout(CONNECT_TIMEOUT_S):
        reader, writer = await asyncio.open_connection(
            sock=await open_socket(addresses), ssl=tls_context, server_hostname=host if is_secure else None
        )
    try:
        certificate, received = writer.get_extra_info("peercert"), b""
        authority = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
        writer.write(f"GET /v1/cluster HTTP/1.1\r\nHost: {authority}\r\nConnection: close\r\n\r\n".encode())
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            while part := await reader.read(MAX_REPLY_BYTES - len(received)):
                received += part
    finally:
        writer.transport.abort()
    with http.client.HTTPResponse(ReceivedBytes(received)) as response:  # type: ignore[arg-type]
        response.begin()
        if response.status in (429, 503):
            raise OSError(f"GET /v1/cluster has the status {response.status}")
        return response.read(), certificate


class Discovery:
    def __init__(self, options: ClientOptions) -> None:
        self.directory = Directory(options.endpoints)
        self.on_reply: Callable[[], None] = lambda: None
        self._options = options
        self._keys = list_authority_keys(options.ca_pem)
        # By URL. A query's result is its error, or `None` after any reply.
        self._queries: dict[str, asyncio.Task[RejectedError | None]] = {}
        if any(parse_url(endpoint)[2] for endpoint in options.endpoints):
            create_tls_context(options.ca_pem)

    async def wait_for_document(self, deadline_s: float) -> None:
        """Asks all seeds, and repeats that until one has replied. Raises `RejectedError` at the loop's `deadline_s`.

        If no reply has a valid document, the seeds remain the cluster for good.
        """
        backoff, loop = ReconnectBackoff(), asyncio.get_running_loop()
        while (error := await self.search_document(deadline_s)) is not None:
            await asyncio.sleep(min(backoff.get_next_delay_s(error), deadline_s - loop.time()))
            if loop.time() >= deadline_s:
                raise error
        if self.directory.version == 0:
            self._keys = []

    async def search_document(self, deadline_s: float) -> RejectedError | None:
        """Asks all seeds, and then the new executors of each seed's group. Returns an error if none replies.

        A replaced machine may reply first, so no number of replies ends the search before the grace period.
        """
        if not self._keys:
            return None
        loop = asyncio.get_running_loop()
        # The other half of the time is for the calls that follow.
        ends_at_s = (loop.time() + deadline_s) / 2
        error, endpoints = create_unreachable_error("no executor has answered"), list(self._options.endpoints)
        queries: dict[str, asyncio.Task[RejectedError | None]] = {}
        while True:
            queries |= {entry.url: self._start_query(entry) for entry in endpoints if entry.url not in queries}
            errors = [query.result() for query in queries.values() if query.done()]
            reply_count, error = errors.count(None), next(filter(None, errors), error)
            if 2 * reply_count > len(queries):
                ends_at_s = min(ends_at_s, loop.time() + GRACE_PERIOD_S)
            remaining_s = (ends_at_s if reply_count > 0 else deadline_s) - loop.time()
            if len(errors) == len(queries) or remaining_s <= 0:
                return None if reply_count > 0 else error
            open_queries = [query for query in queries.values() if not query.done()]
            await asyncio.wait(open_queries, timeout=min(remaining_s, 3_600), return_when=asyncio.FIRST_COMPLETED)
            endpoints = self._list_endpoints_beside_seeds()

    def refresh_document(self, *endpoints: Endpoint) -> None:
        """Asks `endpoints` and the unconfirmed seeds in the background."""
        for endpoint in (*endpoints, *self.directory.list_unconfirmed_seeds()) if self._keys else ():
            self._start_query(endpoint)

    async def close(self) -> None:
        queries, self._keys = list(self._queries.values()), []
        for query in queries:
            query.cancel()
        await asyncio.gather(*queries, return_exceptions=True)

    def _list_endpoints_beside_seeds(self) -> list[Endpoint]:
        """Returns the executors of the groups of the seeds, apart from those whose seed may still reply."""
        groups = self.directory.list_groups()
        open_names = {seed.name for seed in self._options.endpoints if seed.url in self._queries}
        endpoints = [target.endpoint for name in self.directory.list_seed_groups() for target in groups[name]]
        return [endpoint for endpoint in endpoints if endpoint.name not in open_names]

    def _start_query(self, endpoint: Endpoint) -> asyncio.Task[RejectedError | None]:
        if endpoint.url not in self._queries:
            self._queries[endpoint.url] = asyncio.create_task(self._run_query(endpoint))
        return self._queries[endpoint.url]

    async def _run_query(self, endpoint: Endpoint) -> RejectedError | None:
        try:
            reply = await self._query_executor(endpoint)
        except (OSError, http.client.HTTPException, ConfigError) as error:
            return create_unreachable_error(f"{endpoint.name}: {error!r}")
        finally:
            del self._queries[endpoint.url]
        if reply is not None:
            self.directory.record_reply(endpoint.url, reply)
            self.on_reply()
        return None

    async def _query_executor(self, endpoint: Endpoint) -> ClusterReply | None:
        body, certificate = await fetch_public_document(endpoint, self._options.ca_pem)
        reply = verify_reply(body, self._keys)
        return reply if reply is not None and permits_machine(certificate, reply.responder) else None
