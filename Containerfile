# The image that the Helm chart runs: docs/kubernetes.md.
# BASE is any image of Debian 12.
ARG BASE=debian:12-slim

FROM $BASE AS build
WORKDIR /tree
COPY scripts/install-packages scripts/
RUN scripts/install-packages build
COPY . .
RUN cmake -S . -B build -G Ninja -DQUORATE_TESTS=OFF --log-level=WARNING \
 && cmake --build build -j "$(nproc)" --target quorate \
 && strip --strip-debug build/quorate

FROM $BASE
# The chart reads a machine's labels with these two.
RUN apt-get -qq update \
 && apt-get -qq install -y --no-install-recommends curl jq \
 && rm -rf /var/lib/apt/lists/* \
 && useradd --uid 10001 --user-group --create-home --skel /dev/null --home-dir /var/lib/quorate quorate
COPY --from=build /tree/build/quorate /usr/local/bin/
USER 10001:10001
WORKDIR /var/lib/quorate
ENTRYPOINT ["quorate"]
