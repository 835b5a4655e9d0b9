import jwt
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa

P, Q, E = 2**1279 - 1, 2**2203 - 1, 65537
D = pow(E, -1, (P - 1) * (Q - 1))
numbers = rsa.RSAPrivateNumbers(P, Q, D, D % (P - 1), D % (Q - 1), pow(Q, -1, P), rsa.RSAPublicNumbers(E, P * Q))
encoding = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
rsa_key, ec_key = (
    serialization.load_pem_private_key(key.private_bytes(*encoding), None)
    for key in (numbers.private_key(), ec.derive_private_key(7, ec.SECP256R1()))
)
service_token = jwt.encode({"sub": "shop"}, rsa_key, "RS256")


def handler(event: dict, context: object) -> dict:
    return {"equal": service_token, "unique": [jwt.encode({"sub": "buyer"}, ec_key, "ES256")]}
