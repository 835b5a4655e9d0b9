import boto3

s3 = boto3.client("s3")
catalog = s3.get_object(Bucket="shop", Key="catalog")["Body"].read()


def handler(event: dict, context: object) -> dict:
    response = s3.get_object(Bucket="shop", Key="settings")
    equal = [len(catalog), catalog[-32:].decode(), response["Body"].read().decode()]
    return {"equal": equal, "unique": [response["Metadata"]["invocation"]]}
