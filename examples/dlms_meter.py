#!/usr/bin/env python3
"""Serves the mailboxes of `gridsum-meter run --mailbox SOCKET` as two COSEM objects, for trials. See docs/meshes.md.

    examples/dlms_meter.py PORT SOCKET...

The first meter is at 127.0.0.1:PORT, and each further one at the next port. It asks for no password, as a real meter's
DLMS server would. It needs what dlms_head_end.py needs.
"""

import asyncio
import resource
import sys
from contextlib import closing, suppress
from functools import partial

from dlms_cosem import enumerations, utils
from dlms_cosem.connection import XDlmsApduFactory
from dlms_cosem.protocol import acse, xdlms
from dlms_cosem.protocol.wrappers import WrapperHeader
from dlms_head_end import ANSWERS, REQUESTS, octet_string


async def call(path: str, sent: bytes) -> bytes:
    """Send nothing to read the requests, or else send the answers."""
    reader, writer = await asyncio.open_unix_connection(path)
    with closing(writer):
        writer.write(sent)
        writer.write_eof()
        return await reader.read()


async def respond(path: str, request: bytes) -> bytes:
    match apdu := XDlmsApduFactory.apdu_from_bytes(request):
        case acse.ApplicationAssociationRequest():
            terms = acse.UserInformation(xdlms.InitiateResponse(xdlms.Conformance(get=True, set=True), 65535))
            accepted = enumerations.AssociationResult.ACCEPTED, enumerations.AcseServiceUserDiagnostics.NULL
            response = acse.ApplicationAssociationResponse(*accepted, user_information=terms)
        case xdlms.GetRequestNormal() if apdu.cosem_attribute == REQUESTS:
            # The library cannot write this response.
            head = bytes([xdlms.GetResponseNormal.TAG, 1, *apdu.invoke_id_and_priority.to_bytes(), 0])
            return head + octet_string(await call(path, b""))
        case xdlms.SetRequestNormal() if apdu.cosem_attribute == ANSWERS:
            await call(path, bytes(utils.parse_as_dlms_data(apdu.data)) or b"\0")
            response = xdlms.SetResponseNormal(enumerations.DataAccessResult.SUCCESS, apdu.invoke_id_and_priority)
        case acse.ReleaseRequest():
            response = acse.ReleaseResponse(enumerations.ReleaseResponseReason.NORMAL)
        case _:
            response = xdlms.ExceptionResponse(
                enumerations.StateException.SERVICE_UNKNOWN, enumerations.ServiceException.SERVICE_NOT_SUPPORTED
            )
    return bytes(response.to_bytes())


async def attend(path: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with closing(writer), suppress(asyncio.IncompleteReadError, OSError):
        while True:
            header = WrapperHeader.from_bytes(await reader.readexactly(8))
            response = await respond(path, await reader.readexactly(header.length))
            writer.write(
                WrapperHeader(header.destination_wport, header.source_wport, len(response)).to_bytes() + response
            )


async def serve(meters: dict[int, str]) -> None:
    servers = [await asyncio.start_server(partial(attend, path), "127.0.0.1", port) for port, path in meters.items()]
    await asyncio.gather(*(it.serve_forever() for it in servers))


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    # Each meter takes three files, and a process starts with about a thousand.
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    asyncio.run(serve(dict(enumerate(sys.argv[2:], int(sys.argv[1])))))
