# Each target first installs the Debian packages that it lacks.
BUILD ?= build
PORT ?= 7000
GATEWAY_PORT ?= $(shell echo $$(( $(PORT) - 1 )))
DIR ?= $(BUILD)/cluster
PREFIX ?= /usr/local
JOBS ?= $(shell nproc)
# address,undefined or thread; use it with a BUILD folder of its own.
SANITIZE ?=
# About how many files are compiled together. 1 compiles each alone, which takes twice as long.
UNITY ?= 9

# A test cluster keeps a few cores busy.
WORKERS := $(shell echo $$(( ($(JOBS) + 3) / 4 + 1 )))
# Tests that break a network make namespaces, which takes root. With SUDO= the other tests run as you.
SUDO ?= $(if $(filter 0,$(shell id -u)),,sudo -E env PATH="$$PATH:/usr/sbin" PYTHONDONTWRITEBYTECODE=1)
# Under ThreadSanitizer a few cores cannot carry the tests' usual load, so an endless load above this rate becomes a closed loop.
RATE_LIMIT := $(if $(filter thread,$(SANITIZE)),QUORATE_TEST_RATE=$(JOBS)00)
PYTEST = $(SUDO) env QUORATE=$(abspath $(BUILD))/quorate $(if $(SANITIZE),QUORATE_SANITIZE=$(SANITIZE) )$(RATE_LIMIT) /usr/bin/python3 -m pytest -n $(WORKERS)
CONFIGURE := cmake -S . -B $(BUILD) -G Ninja -DQUORATE_SANITIZE=$(SANITIZE) -DQUORATE_UNITY=$(UNITY) --log-level=WARNING

.PHONY: build install package run test build-tests unit-test cluster-programs cluster-test upgrade-test releases clients client-test kubernetes kubernetes-test known-test lint format clean

build:
	@scripts/install-packages build
	test -f $(BUILD)/build.ninja || $(CONFIGURE) -DQUORATE_TESTS=OFF
	cmake --build $(BUILD) -j $(JOBS) --target quorate quorate-drill

install: build
	packaging/install $(BUILD)/quorate "$(PREFIX)" "$(DESTDIR)"

package: build
	packaging/build-deb $(BUILD)/quorate dist

run: build
	@exec $(BUILD)/quorate up --shards 3 --replicas 2 --racks 3 --port $(PORT) --gateway $(GATEWAY_PORT) --dir $(DIR)

test: unit-test cluster-test

build-tests:
	@scripts/install-packages build test
	$(CONFIGURE) -DQUORATE_TESTS=ON
	cmake --build $(BUILD) -j $(JOBS)

unit-test: build-tests
	scripts/run-ctest $(BUILD) -j $(JOBS)

cluster-programs: build
	cmake --build $(BUILD) -j $(JOBS) --target quorate_next quorate_broken

cluster-test: cluster-programs
	@scripts/install-packages test
	$(PYTEST) $(TESTS)

# The tests of upgrades, from the earlier releases themselves.
upgrade-test: build releases
	@scripts/install-packages test
	QUORATE_EARLIER=$(abspath build-release/quorate-0.3.0) $(PYTEST) tests/cluster/test_upgrade.py tests/cluster/test_upgrade_of_a_pair.py
	QUORATE_EARLIER=$(abspath build-release/quorate-0.2.1) $(PYTEST) tests/cluster/test_upgrade.py

releases:
	JOBS=$(JOBS) scripts/build-release

# It also needs micromamba, and Node.js 20 or later with npm.
clients:
	@scripts/install-packages test clients
	test -x build-clients/bin/celery || micromamba create -qy -p $(abspath build-clients) -c conda-forge celery=5.6 redis-py=7.4 valkey-server=9.1
	test -d build-redis || micromamba create -qy -p $(abspath build-redis) -c conda-forge redis-server=8.8
	npm ci --prefix tests/clients --ignore-scripts --no-audit --no-fund

client-test: build clients
	QUORATE_PEERS=build-clients/bin/valkey-server:build-redis/bin/redis-server $(PYTEST) tests/clients tests/migration

# The Helm chart, under Kubernetes's own control plane. It also needs micromamba.
kubernetes-test: build kubernetes
	$(PYTEST) tests/kubernetes $(TESTS)

kubernetes:
	@scripts/install-packages test kubernetes
	test -x build-kubernetes/bin/prometheus || micromamba create -qy -p $(abspath build-kubernetes) -c conda-forge kubernetes-helm=4.2 kubernetes-server=1.34 etcd=3.4 prometheus

# Tries each open bug of docs/known-issues.md. Some load the machine on purpose, so run it alone.
known-test: WORKERS := $(shell echo $$(( ($(JOBS) + 3) / 4 )))
known-test: build-tests clients kubernetes releases
	$(PYTEST) -rxX tests/known $(TESTS)

lint:
	@scripts/install-packages lint
	scripts/lint

format:
	git ls-files '*.h' '*.cpp' ':!models' | xargs clang-format -i

clean:
	rm -rf $(BUILD)

.NOTPARALLEL:
