#!/bin/sh
# Installs the libraries of the applications. Run it after test/corpus/setup.sh, which installs the servers.
set -eu

environment="${XDG_CACHE_HOME:-$HOME/.cache}/burst-ci/python-applications"
[ -d "$environment/lib/python3.11/site-packages/sklearn" ] || micromamba create -q -y -p "$environment" -c conda-forge python=3.11 \
  aiohttp asyncpg boto3 celery cryptography django faker fastapi flask httpx opentelemetry-sdk pandas \
  psycopg psycopg-pool psycopg2 pyjwt redis-py requests scikit-learn sentry-sdk sqlalchemy structlog
cd "$(dirname "$0")/testdata"
npm install --prefix nodejs --no-package-lock --ignore-scripts --no-audit --no-fund
go -C golang mod download
