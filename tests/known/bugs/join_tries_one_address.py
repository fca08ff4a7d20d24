"""A gateway joins by a name with three addresses, of which the first is dead. It must serve within 10 s. The control's name has only the live address."""

import time

from kit import CONTROL, QUORATE, C, children, cluster, end, shim

with cluster(shards=1) as (root, nodes), children() as spawn:
    addresses = ["127.0.0.1"] if CONTROL else ["127.0.0.9", "127.0.0.1", "127.0.0.10"]
    env = shim(
        root,
        """#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
int getaddrinfo(const char* name, const char* port, const struct addrinfo* hints, struct addrinfo** out) {{
  int (*real)(const char*, const char*, const struct addrinfo*, struct addrinfo**) = dlsym(RTLD_NEXT, "getaddrinfo");
  if (!name || strcmp(name, "seeds.test") || (hints && hints->ai_flags & AI_NUMERICHOST)) return real(name, port, hints, out);
  const char* all[] = {{{}, 0}};
  for (const char** a = all; *a; ++a) {{ if (real(*a, port, hints, out)) return EAI_FAIL; while (*out) out = &(*out)->ai_next; }}
  return 0; }}""".format(", ".join(f'"{a}"' for a in addresses)),
    )
    spawn([QUORATE, "gateway", "--port", "8990", "--join", "seeds.test:9000"], env=env)
    time.sleep(1)
    got = C(8990, 30)("SET", "k", 1)
    end(got == "OK", f"SET gives {got!r}")
