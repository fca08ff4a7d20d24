#include "node/settings/load.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdlib>
#include <set>
#include <stdexcept>

#include "os/socket.h"
#include "os/text_file.h"

namespace quorate::node {
namespace {

constexpr std::size_t kLongestLabel = 64;

using os::trimmed;

// What follows a name: an optional '=' or ':', then a quoted value or one that runs to a comment.
std::string_view value_of(std::string_view rest) {
  rest = trimmed(rest);
  if (rest.starts_with('=') || (rest.starts_with(':') && !rest.starts_with("::")))
    rest = trimmed(rest.substr(1));
  if (rest.starts_with('"') || rest.starts_with('\'')) {
    const std::size_t end = rest.find(rest.front(), 1);
    const std::string_view after = end == std::string_view::npos ? "?" : trimmed(rest.substr(end + 1));
    if (!after.empty() && !after.starts_with('#'))
      throw std::runtime_error("a quote must enclose the whole value");
    return rest.substr(1, end - 1);
  }
  if (rest.starts_with('#')) return {};
  return trimmed(rest.substr(0, std::min(rest.find(" #"), rest.find("\t#"))));
}

// For a Service named `quorate`, Kubernetes sets QUORATE_PORT to "tcp://10.0.0.1:7000" in every container.
bool is_service_link(std::string_view value) {
  return value.starts_with("tcp://") || value.starts_with("udp://");
}

// Templates leave variables empty where they have no value. That must not take away a folder or a guard, so
// an empty variable counts only where it turns a feature off.
bool can_be_emptied(const Setting& setting) {
  return std::holds_alternative<Setting::Text>(setting.kind) && setting.change == Setting::Change::kLive;
}

template <typename Action>
void blaming(std::string_view place, Action action) {
  try {
    action();
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", place, error.what()));
  }
}

void require(bool met, std::string_view otherwise) {
  if (!met) throw std::runtime_error(std::string(otherwise));
}

std::string read_secret(const std::string& file, const char* variable) {
  if (file.empty()) return std::getenv(variable) != nullptr ? std::getenv(variable) : "";
  return os::read_secret_file(file);
}

std::string machine_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  os::checked(::gethostname(name.data(), name.size()), "reading the machine's name");
  return name.data();
}

bool is_plain(std::string_view text) {
  return std::ranges::none_of(text, [](unsigned char c) { return c < ' ' || c == 0x7f; });
}

bool is_host(const std::string& host) {
  const bool named = host.find_first_of(" ,@:") == std::string::npos && is_plain(host);
  return (named || os::Endpoint::numeric({host, 1})) && host.size() <= 253;
}

bool has_bus(const Address& address) {
  return address.bus_port != 0 || address.port <= 65535 - kBusPortOffset;
}

void check_addresses(const Settings& settings) {
  const Address announced = settings.announced();
  require(is_host(announced.host),
          fmt::format("announce must be a host or host:port, not '{}'", settings.announce));
  const bool bad_port =
      announced.bus_host.find_first_not_of("0123456789") == std::string::npos && !announced.bus_host.empty();
  require(is_host(announced.bus().host) && !bad_port,
          fmt::format("announce-bus must be a host, a port or host:port, not '{}'", settings.announce_bus));
  require(has_bus(settings.bound()), "a port above 55535 has no bus 10000 higher; set bus-port");
  require(settings.bus_port != settings.port, "bus-port must differ from port");
  for (const std::uint64_t taken :
       {settings.port, settings.stand_in_port, std::uint64_t{settings.bound().bus().port}})
    require(settings.http_port == 0 || settings.http_port != taken,
            "http-port must differ from the node's other ports");
  require(has_bus(announced), "an announced port above 55535 has no bus 10000 higher; set announce-bus");
  for (const Address& seed : settings.join)
    require(has_bus(seed), fmt::format("join: {0} has no bus 10000 higher; write {0}@BUS-PORT", seed.text()));
}

void complete(Settings& settings) {
  require(!settings.dir.empty(), "a node needs a folder: pass --dir, or set dir in its file");
  settings.cluster_secret = read_secret(settings.cluster_secret_file, "QUORATE_CLUSTER_SECRET");
  settings.password = read_secret(settings.password_file, "QUORATE_PASSWORD");

  const auto bound = os::Endpoint::resolve(settings.bound());
  if (!bound.loopback()) {
    require(!settings.cluster_secret.empty() && !settings.password.empty(),
            fmt::format(
                "listening on {} needs a cluster secret (QUORATE_CLUSTER_SECRET or --cluster-secret-file) "
                "and a password (QUORATE_PASSWORD or --password-file)",
                settings.bind));
    require(settings.cluster_secret.size() >= kShortestSecret,
            fmt::format("the cluster secret must have at least {} characters", kShortestSecret));
  }
  if (settings.announce.empty()) settings.announce = bound.wildcard() ? machine_name() : settings.bind;
  if (settings.host.empty()) settings.host = machine_name();
  check_addresses(settings);
  for (const std::string& label : {settings.zone, settings.rack, settings.host}) {
    require(label.size() <= kLongestLabel && is_plain(label),
            fmt::format("a zone, rack or host label is {} printable characters at most", kLongestLabel));
    const auto holds = [&](std::string_view mark) { return label.find(mark) != std::string::npos; };
    require(
        !holds(" ;") && !holds("; ") && !label.ends_with(';') && !holds(" #") && !holds(" //"),
        fmt::format("the label '{}' seems to end in a comment. Only the settings file has those, and they "
                    "begin with #",
                    label));
  }
  require(
      settings.tls == TlsFor::kNobody || (!settings.tls_cert_file.empty() && !settings.tls_key_file.empty() &&
                                          !settings.tls_ca_file.empty()),
      "tls needs tls-cert-file, tls-key-file and tls-ca-file");
  require(!settings.tls_auth_clients || settings.tls_for_clients(),
          "tls-auth-clients needs tls to be clients or all");
}

}  // namespace

void apply_file(Settings& settings, std::string_view text, std::string_view path,
                const std::set<const Setting*>& outranked) {
  for (int number = 1; !text.empty(); ++number) {
    const std::string_view line = trimmed(os::take_line(text));
    if (line.empty() || line.starts_with('#')) continue;
    blaming(fmt::format("{}, line {}", path, number), [&] {
      const std::string_view name = line.substr(0, line.find_first_of(" \t=:"));
      const Setting& setting = require_setting(name);
      if (!outranked.contains(&setting)) setting.assign(settings, value_of(line.substr(name.size())));
    });
  }
}

Settings load_settings(const std::string& file, const Flags& flags) {
  Settings settings = default_settings();
  std::set<const Setting*> given;  // By a higher source, so that what the lower ones say does not matter.
  for (const auto& [setting, value] : flags) {
    setting->assign(settings, value);
    given.insert(setting);
  }
  for (const Setting& setting : all_settings()) {
    const std::string variable = setting.environment_name();
    const char* value = std::getenv(variable.c_str());
    if (value == nullptr || is_service_link(value) || (*value == '\0' && !can_be_emptied(setting))) continue;
    if (!given.insert(&setting).second) continue;
    blaming(variable, [&] { setting.assign(settings, trimmed(value)); });
  }
  for (const auto& [name, variable] :
       {std::pair{"password-file", "QUORATE_PASSWORD"}, {"cluster-secret-file", "QUORATE_CLUSTER_SECRET"}}) {
    const char* value = std::getenv(variable);
    if (value != nullptr && *value != '\0') given.insert(&require_setting(name));
  }
  if (!file.empty()) apply_file(settings, os::read_text_file(file), file, given);
  complete(settings);
  return settings;
}

}  // namespace quorate::node
