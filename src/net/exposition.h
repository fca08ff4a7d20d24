// Writes metrics in Prometheus's text format.
#pragma once

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <string>
#include <string_view>

namespace quorate::net {

inline std::string label(std::string_view name, std::string_view value) {
  return fmt::format(
      R"({}="{}")", name,
      absl::StrReplaceAll(std::string(value), {{"\\", R"(\\)"}, {"\"", R"(\")"}, {"\n", R"(\n)"}}));
}

// A name that ends in _total is a counter's.
class Exposition {
 public:
  void family(std::string_view name, std::string_view help, std::string_view type = "gauge") {
    name_ = name;
    fmt::format_to(std::back_inserter(text), "# HELP quorate_{0} {1}\n# TYPE quorate_{0} {2}\n", name, help,
                   name.ends_with("_total") ? "counter" : type);
  }
  template <typename Number>
  void sample(std::string_view labels, Number value, std::string_view suffix = "") {
    fmt::format_to(std::back_inserter(text), "quorate_{}{}{}{}{} {}\n", name_, suffix,
                   labels.empty() ? "" : "{", labels, labels.empty() ? "" : "}", +value);
  }
  template <typename Number>
  void add(std::string_view name, std::string_view help, Number value) {
    family(name, help);
    sample("", value);
  }
  void add(std::string_view name, std::string_view help, std::string_view by,
           std::initializer_list<std::pair<std::string_view, std::uint64_t>> values) {
    family(name, help);
    for (const auto& [which, value] : values) sample(label(by, which), value);
  }

  std::string text;

 private:
  std::string name_;
};

}  // namespace quorate::net
