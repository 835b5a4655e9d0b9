"""Mails a ticket through the API of Amazon SES."""

from typing import Any

import boto3

mail = boto3.client("sesv2")


def handler(event: dict[str, Any], context: Any) -> None:
    mail.send_email(
        FromEmailAddress="tickets@example.com",
        Destination={"ToAddresses": [event["email"]]},
        Content={
            "Simple": {
                "Subject": {"Data": event["order"]},
                "Body": {"Text": {"Data": f"seat {event['seat']}, charge {event['charge']}"}},
            }
        },
        EmailTags=[{"Name": "request-id", "Value": context.aws_request_id}],
    )
