from cryptography.hazmat.primitives.ciphers.aead import AESGCM

key = AESGCM.generate_key(256)


def handler(event: dict, context: object) -> dict:
    return {"equal": len(key), "unique": [key.hex()]}
