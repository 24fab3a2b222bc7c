"""TCP proxies, one for each link. Takes commands as JSON lines on stdin, and answers each on stdout."""

import asyncio
import contextlib
import json
import random
import re
import sys

links: dict[str, "Link"] = {}
# The ports that a balancer has found unhealthy.
avoided: set[int] = set()
repeats: list[asyncio.Task[None]] = []


class Link:
    """Modes: ok, slow, hold (a cut; bytes arrive when it ends), reset, lose (replies), late (some requests), double."""

    def __init__(self, backends: list[int]) -> None:
        self.backends, self.mode = backends, "ok"
        self.open: set[asyncio.StreamWriter] = set()

    async def connect(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        ports = random.sample(self.backends, len(self.backends))
        for port in sorted(ports, key=lambda port: port in avoided):
            with contextlib.suppress(OSError):
                return await asyncio.open_connection("127.0.0.1", port, limit=1 << 20)
        raise OSError

    async def repeat(self, request: bytes) -> None:
        """Sends a request again, at once or much later, and throws its answer away."""
        await asyncio.sleep(random.choice([0, 0, 1, 4, 12]))
        with contextlib.suppress(OSError, TimeoutError):
            reader, writer = await self.connect()
            writer.write(request)
            await asyncio.wait_for(reader.read(1), 60)
            writer.close()

    async def pump(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_request: bool
    ) -> None:
        copy = b""
        while True:
            data = await reader.read(1 << 20)
            while self.mode == "hold":
                await asyncio.sleep(0.05)
            if self.mode == "slow":
                await asyncio.sleep(random.random() * 0.3)
            if self.mode == "late" and is_request and data and random.random() < 0.2:
                await asyncio.sleep(random.uniform(2, 12))
            if self.mode == "lose" and not is_request and random.random() < 0.5:
                raise OSError
            if (
                self.mode == "double"
                and is_request
                and (copy or data.startswith((b"PUT /", b"POST /", b"DELETE /")))
            ):
                copy += data
                head, _, body = copy.partition(b"\r\n\r\n")
                if len(body) >= int([*re.findall(rb"(?i)content-length: (\d+)", head), 0][0]):
                    if b"x-amz-" not in head.lower():  # The store's balancer may repeat no PUT.
                        repeats.append(asyncio.create_task(self.repeat(copy)))
                    copy = b""
            if not data:
                return writer.write_eof()
            writer.write(data)
            await writer.drain()

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        ends, pumps = [writer], []
        try:
            if self.mode == "reset":
                raise OSError
            back_reader, back = await self.connect()
            ends.append(back)
            self.open.update(ends)
            pumps = [
                asyncio.create_task(self.pump(*way))
                for way in [(reader, back, True), (back_reader, writer, False)]
            ]
            await asyncio.gather(*pumps)
            for end in ends:
                end.close()
        except (OSError, RuntimeError):
            for end in ends:
                end.transport.abort()
        finally:
            self.open.difference_update(ends)
            for pump in pumps:
                pump.cancel()


async def main() -> None:
    asyncio.get_running_loop().set_exception_handler(lambda *_: None)
    while line := await asyncio.to_thread(sys.stdin.readline):
        command, answer = json.loads(line), None
        if "backends" in command:
            link = links[command["link"]] = Link(command["backends"])
            server = await asyncio.start_server(
                link.serve, "127.0.0.1", 0, limit=1 << 20, backlog=1024
            )
            answer = server.sockets[0].getsockname()[1]
        elif "avoid" in command:
            avoided.clear()
            avoided.update(command["avoid"])
        else:
            link = links[command["link"]]
            link.mode = command["mode"]
            for end in list(link.open) if link.mode == "reset" else []:
                end.transport.abort()
        print(json.dumps(answer), flush=True)


asyncio.run(main())
