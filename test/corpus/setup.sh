#!/bin/sh
# Installs what the tests with the build tag `thirdparty` need. Run it as root on Debian 12.
set -eu

apt-get update -qq
apt-get install -y -qq --no-install-recommends \
  python3-cryptography python3-dateutil python3-jinja2 python3-lxml python3-numpy python3-pil python3-yaml \
  libpython3.11-testsuite redis-server
cd "$(dirname "$0")/testdata/nodejs_libraries"
npm install --no-package-lock --ignore-scripts --no-audit --no-fund
