// quorate standby and quorate promote.
#include <fmt/chrono.h>

#include "cli/target.h"
#include "tools/standby/attach.h"
#include "tools/standby/promote.h"
#include "tools/standby/unpair.h"

namespace quorate::cli {
namespace {

struct PairArguments {
  void declare(Arguments& arguments) {
    declare_own_side(arguments);
    declare_access(arguments, source, "--source-");
  }
  void declare_own_side(Arguments& arguments) {
    target.declare(arguments);
    arguments.flag("--yes", yes, "Go ahead without being asked");
  }
  // What is not given for the source is the same as for the standby.
  client::AccessSettings source_access() const {
    using Settings = client::AccessSettings;
    Settings merged = target.access;
    for (const auto field : {&Settings::user, &Settings::password_file, &Settings::tls_ca_file,
                             &Settings::tls_cert_file, &Settings::tls_key_file}) {
      if (!(source.*field).empty()) merged.*field = source.*field;
    }
    return merged;
  }
  standby::Region open() const { return {{client::parse_address(target.address)}, target.load_access()}; }
  std::function<void(const std::string&)> asker() const {
    return [this](const std::string& question) { confirm(question, yes); };
  }

  Target target;
  client::AccessSettings source;
  std::string of;
  std::string set_aside;
  bool source_gone = false;
  bool yes = false;
};

Action define_standby(Arguments& arguments) {
  auto options = std::make_shared<PairArguments>();
  options->declare(arguments);
  arguments.required("--of", options->of, "HOST:PORT of any node of the source");
  arguments.optional("--set-aside", options->set_aside,
                     "A new folder for a former source's data; by default, set-aside-TIME");
  arguments.footer(
      "The cluster must be empty, or the source's former source. The nodes go on if this command is "
      "interrupted.");
  return [options] {
    const Address of = client::parse_address(options->of);
    standby::Region own = options->open(), source({of}, client::Access::load(options->source_access(), of));
    if (options->set_aside.empty())
      options->set_aside = fmt::format("set-aside-{:%Y%m%dT%H%M%SZ}", fmt::gmtime(std::time(nullptr)));
    standby::attach(own, source, options->set_aside, options->asker());
    return 0;
  };
}

Action define_promote(Arguments& arguments) {
  auto options = std::make_shared<PairArguments>();
  options->declare(arguments);
  arguments.flag("--source-gone", options->source_gone,
                 "If the source cannot hand over, give up the writes that WAITSTANDBY did not confirm");
  arguments.footer("If it is interrupted, run it again for either cluster.");
  return [options] {
    standby::Region own = options->open();
    standby::promote(own, client::Access::load(options->source_access()),
                     options->source_gone ? options->asker() : nullptr);
    return 0;
  };
}

Action define_unpair(Arguments& arguments) {
  auto options = std::make_shared<PairArguments>();
  options->declare_own_side(arguments);
  arguments.footer(
      "The standby need not answer. It keeps its data, and stays a standby until it is promoted.");
  return [options] {
    standby::Region own = options->open();
    standby::unpair(own, options->asker());
    return 0;
  };
}

const Subcommand kStandby("standby", "Make a cluster follow another", define_standby);
const Subcommand kPromote("promote", "Make a standby the source", define_promote);
const Subcommand kUnpair("unpair", "Make a source forget its standby", define_unpair);

}  // namespace
}  // namespace quorate::cli
