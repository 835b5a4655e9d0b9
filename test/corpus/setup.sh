#!/bin/sh
# Installs what the tests with the build tag `thirdparty` need. Run it as root on Debian 12, with micromamba.
set -eu

apt-get update -qq
apt-get install -y -qq --no-install-recommends \
  python3-cryptography python3-dateutil python3-jinja2 python3-lxml python3-numpy python3-pil python3-yaml \
  python3-bcrypt python3-bson python3-fake-factory python3-gevent python3-jwt python3-nacl python3-passlib python3-pkg-resources \
  python3-pycryptodome python3-pyotp python3-sentry-sdk python3-shortuuid python3-unidecode libssl-dev \
  libpython3.11-testsuite postgresql-15 redis-server \
  ruby ruby-bson openjdk-17-jdk-headless
dotnet="${XDG_CACHE_HOME:-$HOME/.cache}/burst-ci/dotnet"
[ -d "$dotnet" ] || micromamba create -q -y -p "$dotnet" -c conda-forge dotnet-sdk=10
libraries="${XDG_CACHE_HOME:-$HOME/.cache}/burst-ci/python-libraries"
[ -d "$libraries" ] || micromamba create -q -y -p "$libraries" -c conda-forge python=3.11 \
  boto3 django faker fastapi httpx numpy opentelemetry-sdk pg8000 psycopg psycopg-pool psycopg2 pymongo redis-py requests sentry-sdk sqlalchemy
"$(dirname "$0")/setup-clients.sh"
for package in testdata/nodejs_libraries ../e2e/testdata/express; do
  (cd "$(dirname "$0")/$package" && npm install --no-package-lock --ignore-scripts --no-audit --no-fund)
done
