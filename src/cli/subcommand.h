// How a file of this folder adds a subcommand to the executable:
//
//   Action define_down(Arguments& arguments) {
//     auto dir = std::make_shared<std::string>();
//     arguments.required("--dir", *dir, "The cluster's folder");
//     return [dir] { stop(*dir); return 0; };
//   }
//   const Subcommand kDown("down", "Stop a local cluster", define_down);
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <variant>
#include <vector>

#include "base/time.h"

namespace CLI {
class App;
}

namespace quorate::cli {

// Runs after parsing and returns the exit status. An exception is printed as one line, with status 1.
using Action = std::function<int()>;

// Declares arguments without CLI11's slow header. A name with no dashes is positional. Each variable must
// outlive parsing, and its value at the time of the call is the default.
class Arguments {
 public:
  using Variable =
      std::variant<std::reference_wrapper<std::string>, std::reference_wrapper<std::vector<std::string>>,
                   std::reference_wrapper<std::uint64_t>, std::reference_wrapper<unsigned>,
                   std::reference_wrapper<std::uint16_t>, std::reference_wrapper<int>,
                   std::reference_wrapper<double>>;

  // A declared argument, to which checks can be added.
  class Declared {
   public:
    Declared(CLI::App& app, std::string name) : app_(app), name_(std::move(name)) {}
    Declared& within(double low, double high);
    Declared& one_of(const std::vector<std::string>& choices);

   private:
    CLI::App& app_;
    std::string name_;
  };

  explicit Arguments(CLI::App& app) : app_(app) {}

  Declared optional(const std::string& name, Variable variable, const std::string& help);
  Declared required(const std::string& name, Variable variable, const std::string& help);
  void flag(const std::string& name, bool& variable, const std::string& help);
  void footer(const std::string& text);
  bool given(const std::string& name) const;  // After parsing; an Action may keep a copy of this object.
  // Declares nothing, not even --help. After parsing, unparsed() has every argument.
  void leave_unparsed();
  std::vector<std::string> unparsed() const;
  CLI::App& app() { return app_; }

 private:
  CLI::App& app_;
};

// Defining one at namespace scope registers it.
struct Subcommand {
  using Define = Action (*)(Arguments&);
  Subcommand(const char* name, const char* summary, Define define);

  const char* name;
  const char* summary;
  Define define;
};

// Parses the command line and runs the subcommand that it names.
int run(int argc, const char* const* argv);

inline Duration from_seconds(double seconds) { return Duration(static_cast<std::int64_t>(seconds * 1e6)); }

}  // namespace quorate::cli
