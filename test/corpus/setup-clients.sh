#!/bin/sh
# Installs the interpreters and AWS's Node.js runtime clients that clients_test.go compares. setup.sh calls it.
set -eu

mkdir -p "${XDG_CACHE_HOME:-$HOME/.cache}/burst-ci"
cd "${XDG_CACHE_HOME:-$HOME/.cache}/burst-ci"
create_environment() {
  name=$1
  shift
  [ -d "$name" ] || micromamba create -q -y -p "$PWD/$name" -c conda-forge "$@"
}
for version in 18 20 22 24; do create_environment "node$version" "nodejs=$version"; done
for version in 3.9 3.14; do create_environment "python$version" "python=$version" simplejson; done
create_environment python3.12 python=3.12 simplejson numpy
create_environment opentofu opentofu terraform-provider-aws

addon=aws-clients/node_modules/client4/rapid-client.node
if [ ! -f $addon ]; then
  apt-get install -y -qq --no-install-recommends autoconf automake cmake g++ libtool make
  npm install --prefix aws-clients --ignore-scripts --no-audit --no-fund client3@npm:aws-lambda-ric@3.3.0 client4@npm:aws-lambda-ric@4.0.2
  # Both versions have the same addon source, and its build includes curl's, so it is built once.
  MAKEFLAGS="-j$(nproc)" CPLUS_INCLUDE_PATH="$PWD/node18/include" npm_config_nodedir="$PWD/node18" npm rebuild --prefix aws-clients client3
  cp aws-clients/node_modules/client3/dist/rapid-client.node $addon
fi
