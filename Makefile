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

# The suites that `make test` runs, with any options of scripts/run-tests. `scripts/run-tests --help` lists both.
SUITES ?=
# Tests get namespaces of their own, which takes root. With SUDO= they run as you, and some are skipped.
SUDO ?= $(if $(filter 0,$(shell id -u)),,sudo -E env PATH="$$PATH:/usr/sbin" PYTHONDONTWRITEBYTECODE=1)
# Installations run side by side, and share micromamba's cache.
FROM_CONDA := flock Makefile micromamba create -qy -c conda-forge
CONFIGURE := cmake -S . -B $(BUILD) -G Ninja -DQUORATE_SANITIZE=$(SANITIZE) -DQUORATE_UNITY=$(UNITY) --log-level=WARNING

.PHONY: build install package run test quick-test test-programs build-tests releases clients kubernetes models-check lint format clean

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

test:
	@scripts/install-packages build test
	@$(SUDO) scripts/run-tests --build $(BUILD) $(SUITES)

# Only the tests of the folders that differ from main.
quick-test:
	@$(MAKE) --no-print-directory test SUITES=--changed

test-programs: TARGETS := --target quorate quorate-drill quorate_next quorate_broken
test-programs build-tests:
	@scripts/install-packages build test
	$(CONFIGURE) -DQUORATE_TESTS=ON
	cmake --build $(BUILD) -j $(JOBS) $(TARGETS)

releases:
	JOBS=$(JOBS) scripts/build-release

# It also needs micromamba, and Node.js 20 or later with npm.
clients:
	@scripts/install-packages test clients
	test -x build-clients/bin/celery || $(FROM_CONDA) -p $(abspath build-clients) celery=5.6 redis-py=7.4 valkey-server=9.1
	test -d build-redis || $(FROM_CONDA) -p $(abspath build-redis) redis-server=8.8
	npm ci --prefix tests/clients --ignore-scripts --no-audit --no-fund

# Helm, and Kubernetes's own control plane. It also needs micromamba.
kubernetes:
	@scripts/install-packages test kubernetes
	test -x build-kubernetes/bin/prometheus || $(FROM_CONDA) -p $(abspath build-kubernetes) kubernetes-helm=4.2 kubernetes-server=1.34 etcd=3.4 prometheus

models-check:
	@scripts/install-packages lint
	JOBS=$(JOBS) models/check

lint:
	@scripts/install-packages lint
	scripts/lint

format:
	git ls-files '*.h' '*.cpp' ':!models' | xargs clang-format -i

clean:
	rm -rf $(BUILD)

.NOTPARALLEL:
