"""Call Lambda's Invoke with boto3. Arguments: endpoint, read timeout in seconds, parameters as JSON."""

import json
import sys

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

endpoint, read_timeout, parameters = sys.argv[1:]
client = boto3.client("lambda", endpoint_url=endpoint, config=Config(read_timeout=float(read_timeout)))
try:
    answer = client.invoke(**json.loads(parameters))
    answer["Payload"] = answer["Payload"].read().decode()
except ClientError as error:
    answer = {"ErrorName": error.response["Error"]["Code"]}
json.dump(answer, sys.stdout)
