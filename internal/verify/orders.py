"""A shop whose orders call a second function for each step. Only the steps report to the witness."""

import json
import os
import random
import socket
import time
import urllib.request
import uuid
from collections.abc import Callable
from concurrent import futures
from typing import Any, Optional

CHARGE_TIMEOUT_SECONDS = 0.1


class StepError(Exception):
    pass


def report_stage(stage: str, order_id: str, run_id: str) -> None:
    host, _, port = os.environ["WITNESS_ADDRESS"].rpartition(":")
    with socket.create_connection((host.strip("[]"), int(port))) as connection:
        connection.sendall(f"{stage} {order_id} {run_id}\n".encode())
        connection.recv(1)


def run_step(event: dict[str, Any], context: Any) -> str:
    run_id = f"{event['step']}:{context.aws_request_id}"
    report_stage("start", event["order"], run_id)
    time.sleep(random.uniform(0, 2 * CHARGE_TIMEOUT_SECONDS))
    if event.get("may_fail") and random.random() < 0.5:
        raise StepError(run_id)
    report_stage("end", event["order"], run_id)
    return run_id


def report_label(_: dict[str, Any], context: Any) -> int:
    """The handler of the queue's function, whose versions differ in their label."""
    report_stage("start", context.aws_request_id, str(uuid.uuid4()))
    return int(os.environ["LABEL"])


def call_step(order_id: str, step: str, timeout: Optional[float] = None, is_event: bool = False, **fields: Any) -> str:
    url = f"{os.environ['AWS_ENDPOINT_URL_LAMBDA']}/2015-03-31/functions/{os.environ['STEP_FUNCTION']}/invocations"
    payload = json.dumps({"order": order_id, "step": step, **fields}).encode()
    # A host takes back an unread answer only for known clients, and botocore reads with the same library.
    headers = {"amz-sdk-invocation-id": str(uuid.uuid4()), "User-Agent": "burst-verify Botocore/1"}
    headers["X-Amz-Invocation-Type"] = "Event" if is_event else "RequestResponse"
    with urllib.request.urlopen(urllib.request.Request(url, payload, headers), timeout=timeout) as response:
        if is_event:
            return f"{step}:{response.headers['X-Amzn-Requestid']}"
        if response.headers["X-Amz-Function-Error"]:
            raise StepError(response.read().decode())
        return str(json.load(response))


def repeat_step(order_id: str, step: str, **fields: Any) -> str:
    timeout = CHARGE_TIMEOUT_SECONDS
    while True:
        try:
            return call_step(order_id, step, timeout, **fields)
        except OSError as error:
            if not isinstance(getattr(error, "reason", error), socket.timeout):
                raise
            timeout *= 2


def handle_shop_event(event: dict[str, Any], context: Any) -> Any:
    """Return a large event's payload, or fail as it asks. Any other event is an order."""
    if "payload" not in event:
        return place_order(event, context)
    if event["fails"]:
        raise StepError("the event asks for a failure")
    return event["payload"]


def place_order(event: dict[str, str], context: Any) -> dict[str, str]:
    """Returns the answer of each step of a confirmed order."""
    order_id, scenario = context.aws_request_id, event["scenario"]
    holds = ["hold-1", "hold-2", "hold-3"] if scenario == "parallel" else ["hold-1"]
    with futures.ThreadPoolExecutor(len(holds)) as executor:
        answers = dict(zip(holds, executor.map(lambda step: call_step(order_id, step), holds)))
        time.sleep(random.uniform(0, 0.5))
        timestamp = time.time() if scenario == "timestamp" else 0
        send: Callable[..., str] = repeat_step if scenario == "repeat" else call_step
        charge = executor.submit(send, order_id, "charge", timestamp=timestamp, may_fail=scenario == "compensate")
        try:
            answers["charge"] = charge.result(CHARGE_TIMEOUT_SECONDS if scenario == "timeout" else None)
        except (StepError, futures.TimeoutError) as error:
            call_step(order_id, "release")
            raise StepError(f"released the seat after {error!r}") from error
    time.sleep(random.uniform(0, 0.5))
    may_fail = scenario in ("retry", "timestamp")
    answers["mail"] = call_step(order_id, "mail", is_event=scenario == "event", answers=answers, may_fail=may_fail)
    return answers
