#include <fmt/core.h>
#include <gmock/gmock.h>

#include "node/settings/load.h"
#include "os/text_file.h"

namespace quorate::node {
namespace {

using testing::HasSubstr;

Settings parsed(std::string_view text) {
  Settings settings = default_settings();
  apply_file(settings, text, "a.conf");
  return settings;
}

std::string error_of(std::string_view text) {
  try {
    parsed(text);
  } catch (const std::runtime_error& error) {
    return error.what();
  }
  return "no error";
}

TEST(SettingsTest, TakesLinesAsPeopleWriteThem) {
  const Settings settings = parsed(
      "# A comment\r\n\r\n  PORT\t7001  \r\nNode_Timeout = 1.5s # slow link\rdir: \"/data/my #1 node\"\n"
      "bind ::1\nACK-AFTER Memory\nmaxmemory 2 GB\njoin a:1, [::1]:2\njoin b:3\nrack r#1\ntls-auth-clients "
      "On");
  EXPECT_EQ(settings.port, 7001U);
  EXPECT_EQ(settings.node_timeout, 1500ms);
  EXPECT_EQ(settings.dir, "/data/my #1 node");
  EXPECT_EQ(settings.bind, "::1");
  EXPECT_EQ(settings.ack_after, replication::AckAfter::kMemory);
  EXPECT_EQ(settings.maxmemory, 2ULL << 30);
  EXPECT_EQ(find_setting("join")->show(settings), "a:1 [::1]:2 b:3");
  EXPECT_EQ(settings.rack, "r#1");
  EXPECT_TRUE(settings.tls_auth_clients);
  EXPECT_EQ(parsed("maxmemory 20Gi").maxmemory, 20ULL << 30);
}

TEST(SettingsTest, NamesTheLineAndWhatItExpected) {
  EXPECT_EQ(error_of("\r\n\r\nevictafter 1s"),
            "a.conf, line 3: unknown setting 'evictafter'; the nearest is 'evict-after'");
  EXPECT_EQ(error_of("port 70000"),
            "a.conf, line 1: port must be a whole number from 1 to 65535, not '70000'");
  for (const char* line :
       {"maxmemory 1,5gb", "maxmemory -1", "maxmemory nan", "maxmemory 1e30", "maxmemory", "node-timeout 1",
        "node-timeout 1 day", "join a", "tls yes", "dir \"a", "dir 'a' b"}) {
    EXPECT_THAT(error_of(line), HasSubstr("line 1: ")) << line;
  }
}

TEST(SettingsTest, TheManualListsEachSettingOnce) {
  const std::string manual = os::read_text_file(QUORATE_TESTS_DIR "/../docs/configuration.md");
  std::string table = "| Setting | Default | Live | Meaning |\n| --- | --- | --- | --- |\n";
  for (const Setting& setting : all_settings()) {
    table += fmt::format("| `{}` | {} | {} | {} |\n", setting.name, setting.initial,
                         setting.change == Setting::Change::kLive ? "yes" : "", setting.help);
  }
  EXPECT_TRUE(manual.find(table + '\n') != std::string::npos) << "docs/configuration.md should have:\n"
                                                              << table;
}

}  // namespace
}  // namespace quorate::node
