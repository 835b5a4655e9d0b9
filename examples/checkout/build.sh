#!/bin/sh
# Builds the packages of `burst bench checkout` in the empty or absent directory OUTPUT. It needs Go, npm and openssl.
# PYTHON is an interpreter that has the libraries of python/requirements.txt.
set -eu
[ $# -eq 2 ] || { echo "usage: $0 OUTPUT PYTHON" >&2; exit 2; }
mkdir -p "$1"
output=$(realpath "$1")
python=$("$2" -c 'import sys; print(sys.executable)')
cd "$(dirname "$0")"
mkdir "$output/seats" "$output/tickets" "$output/payment"

cp -r shop status "$output"
npm install --prefix "$output/shop" --no-package-lock --ignore-scripts --no-audit --no-fund --prefer-offline
CGO_ENABLED=0 go build -buildvcs=false -o "$output/payment/bootstrap" ./payment

# A symbolic link would leave a virtual environment.
echo "$python" >"$output/python-path"
cp python/server.py "$output"
for function in seats tickets; do
  cp "python/$function.py" "$output/$function"
  REDIS_URL=redis://127.0.0.1 AWS_DEFAULT_REGION=us-east-1 AWS_ACCESS_KEY_ID=unused AWS_SECRET_ACCESS_KEY=unused AWS_EC2_METADATA_DISABLED=true \
    "$python" -B python/list_libraries.py "$function" >"$output/libraries"
  xargs -a "$output/libraries" -d '\n' cp -rpLt "$output/$function"
done
rm "$output/libraries"

# The functions load all of the system's authorities, as they would for a public provider.
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 3650 -subj /CN=provider -addext subjectAltName=IP:127.0.0.1 \
  -keyout "$output/provider-key.pem" -out "$output/provider.pem"
cat /etc/ssl/certs/ca-certificates.crt "$output/provider.pem" | tee "$output/payment/authorities.pem" >"$output/tickets/authorities.pem"
