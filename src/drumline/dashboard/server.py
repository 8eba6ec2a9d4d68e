"""Serves the page, its data and the metrics to callers who have the token."""

import hmac
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST

from drumline.dashboard import metrics
from drumline.dashboard.report import make_report
from drumline.errors import Error
from drumline.protocol.metric_history import for_json
from drumline.protocol.status_messages import GetEvents, GetMetrics, GetStatus, GetTraceback
from drumline.rpc.frames import Request

STATIC = Path(__file__).with_name("static")
SAFETY_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
}


def viewing_token(token: str) -> str:
    """Opens the dashboard and nothing else. Links and cookies leak, and the cluster's token runs code."""
    return hmac.digest(token.encode(), b"dashboard", "sha256").hex()


def make_app(
    token: str, ask: Callable[[Request[Any]], Awaitable[Any]], read_log: Callable[[str], Awaitable[str]]
) -> web.Application:
    viewing = viewing_token(token)
    # Cookies are shared between a host's ports, so each cluster needs a name of its own.
    cookie = f"drumline-{viewing_token(viewing)[:8]}"

    @web.middleware
    async def guard(request: web.Request, handler: Handler) -> web.StreamResponse:
        bearer = request.headers.get("Authorization", "").removeprefix("Bearer ")
        text = request.query.get("token") or bearer or request.cookies.get(cookie, "")
        offered = text.encode(errors="replace")
        if not any(hmac.compare_digest(offered, known.encode()) for known in (viewing, token)):
            return web.Response(status=401, text="Open the link that `drumline dashboard` printed.\n")
        try:
            return await handler(request)
        except Error as error:
            return web.Response(status=503, text=f"{error}\n")

    async def page(request: web.Request) -> web.StreamResponse:
        response = web.FileResponse(STATIC / "index.html")
        # Lax, so that a link to a run opens from a chat or a ticket. No request changes anything.
        response.set_cookie(cookie, viewing, httponly=True, samesite="Lax", secure=request.secure)
        return response

    def as_json(find: Callable[[str], Awaitable[object]]) -> Handler:
        async def answer(request: web.Request) -> web.Response:
            body = msgspec.json.encode(await find(request.match_info.get("id", "")))
            return web.Response(body=body, content_type="application/json")

        return answer

    async def curves(run: str) -> object:
        history = await ask(GetMetrics(run))
        reported = [
            (name, [(step, for_json(value)) for step, value in history.series[name].points()])
            for name in history.latest()
        ]
        return {"reported": reported, "spans": history.mean_steps()}

    async def report(request: web.Request) -> web.Response:
        found = await make_report(ask, request.match_info["id"], request.query.get("against"))
        return web.Response(body=msgspec.json.encode(found), content_type="application/json")

    async def prometheus(_: web.Request) -> web.Response:
        body = metrics.render(await ask(GetStatus()))
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def add_headers(_: web.Request, response: web.StreamResponse) -> None:
        response.headers.update(SAFETY_HEADERS)

    app = web.Application(middlewares=[guard])
    app.on_response_prepare.append(add_headers)
    app.router.add_get("/", page)
    app.router.add_get("/api/status", as_json(lambda _: ask(GetStatus())))
    app.router.add_get("/api/events", as_json(lambda _: ask(GetEvents())))
    app.router.add_get("/api/runs/{id}/metrics", as_json(curves))
    app.router.add_get("/api/tracebacks/{id}", as_json(lambda id: ask(GetTraceback(id))))
    app.router.add_get("/api/jobs/{id}/log", as_json(read_log))
    app.router.add_get("/api/jobs/{id}/report", report)
    app.router.add_get("/metrics", prometheus)
    app.router.add_static("/static", STATIC)
    return app
