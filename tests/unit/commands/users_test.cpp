#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

class UsersTest : public CommandTest {
 protected:
  UsersTest() {
    executor.load_users("root-secret",
                        "\xEF\xBB\xBF# Who may do what.\r\n\r\n"
                        "user app on >app-secret ~{t}trip:* %R~{t}fare:* &trips +@all -@dangerous -del\r\n"
                        "USER operator on \">two words\" +@admin\r\n");
  }
  Client& logged_in(std::string_view credentials) {
    Client& session = client();
    EXPECT_EQ(session.run("auth " + std::string(credentials)), "OK");
    return session;
  }
};

TEST_F(UsersTest, NothingRunsOrIsRoutedBeforeLoggingIn) {
  EXPECT_EQ(run("get k"), "-NOAUTH Authentication required.");
  EXPECT_EQ(last_need.access, Access::kNone);
  EXPECT_THAT(run("hello 3"), StartsWith("-NOAUTH"));
  EXPECT_THAT(run("auth app root-secret"), StartsWith("-WRONGPASS"));
  EXPECT_THAT(run("hello 3 auth default root-secret"), StartsWith("{"));
  EXPECT_EQ(run("get k"), "nil");
  run("reset");
  EXPECT_THAT(run("get k"), StartsWith("-NOAUTH"));
}

TEST_F(UsersTest, RulesCoverCommandsKeysAndChannelsWhereverTheyRun) {
  Client& app = logged_in("app app-secret");
  EXPECT_EQ(app.run("set {t}trip:1 x"), "OK");
  EXPECT_EQ(app.run("get {t}fare:1"), "nil");
  EXPECT_EQ(app.run("publish trips x"), "0");
  for (const char* line :
       {"set {t}fare:1 x", "mget {t}trip:1 {t}other", "del {t}trip:1", "flushall", "acl list",
        "publish other x", "psubscribe trip*", "once {t}trip:t 9 del {t}trip:1",
        "once {t}trip:t 9 get {t}other", "once {t}other 9 get {t}trip:1"}) {
    EXPECT_THAT(app.run(line), StartsWith("-NOPERM")) << line;
  }
  EXPECT_THAT(app.run("eval \"redis.call('get', '{t}other')\" 1 {t}trip:1"), HasSubstr("ACL failure"));
}

TEST_F(UsersTest, AdministrationGivesNoAccessToData) {
  Client& admin = logged_in("operator 'two words'");
  EXPECT_THAT(admin.run("acl list"), AllOf(HasSubstr("user app on #"), Not(HasSubstr("secret"))));
  EXPECT_THAT(admin.run("get {t}trip:1"), StartsWith("-NOPERM"));
}

TEST_F(UsersTest, AChangeReachesOpenConnections) {
  Client& root = logged_in("root-secret");
  Client& app = logged_in("app app-secret");
  Client& listener = logged_in("app app-secret");
  listener.run("subscribe trips");
  app.run("multi");
  app.run("set {t}trip:1 x");
  EXPECT_THAT(root.run("acl setuser app -set +nonsense"), StartsWith("-ERR"));
  EXPECT_EQ(root.run("acl dryrun app set {t}trip:1 x"), "OK");
  root.run("acl setuser app -set resetchannels");
  EXPECT_THAT(app.run("exec"), StartsWith("[-NOPERM"));
  EXPECT_TRUE(listener.disconnected);
  EXPECT_EQ(root.run("acl deluser app"), "1");
  EXPECT_TRUE(app.disconnected);
  EXPECT_THAT(app.run("get {t}trip:1"), StartsWith("-NOPERM"));
}

TEST_F(CommandTest, AnAclFileClosesTheDefaultUserAndItsErrorsShowNoSecret) {
  EXPECT_THAT(
      [&] { executor.load_users("", "\nuser app on >half secret\n"); },
      ::testing::ThrowsMessage<std::runtime_error>(AllOf(HasSubstr("line 2"), Not(HasSubstr("secret")))));
  EXPECT_THAT(
      [&] { executor.load_users("", "user app on >secret # billing\n"); },
      ::testing::ThrowsMessage<std::runtime_error>(HasSubstr("a comment must have a line of its own")));
  executor.load_users("", "user app on >secret\n");
  EXPECT_THAT(run("ping"), StartsWith("-NOAUTH"));
}

TEST_F(CommandTest, ALineForTheDefaultUserDefinesItEvenWithAPassword) {
  executor.load_users("node-secret", "user default on >pw ~app:* +@read\n");
  for (const char* login : {"auth pw", "auth node-secret"}) {
    EXPECT_EQ(run(login), "OK");
    EXPECT_EQ(run("get app:1"), "nil");
    EXPECT_THAT(run("get other"), StartsWith("-NOPERM"));
    EXPECT_THAT(run("flushall"), StartsWith("-NOPERM"));
  }
}

TEST_F(CommandTest, AnAclFileMayEndItsLinesWithCarriageReturns) {
  executor.load_users("", "# Users\ruser app on >secret +ping\r\ruser other on >word\r");
  EXPECT_EQ(run("auth other word"), "OK");
  EXPECT_EQ(run("auth app secret"), "OK");
}

TEST_F(CommandTest, AUserWhoMayNotWriteCannotChangeFunctions) {
  run("acl setuser reader on nopass ~* +@all -@write -@dangerous");
  run("auth reader x");
  for (const char* line :
       {"function load replace x", "function flush", "function delete x", "function restore x"})
    EXPECT_THAT(run(line), StartsWith("-NOPERM")) << line;
  EXPECT_EQ(run("function list"), "[]");
}

TEST_F(UsersTest, AFileThatLostItsLinesDoesNotOpenTheNode) {
  executor.load_users("", "user app on >secret +@all\n");
  for (const char* text : {"\n", "\xEF\xBB\xBF", "# Users\n"})
    EXPECT_THAT([&] { executor.load_users("", text); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr("no user")));
  EXPECT_THAT(client().run("flushall"), StartsWith("-NOAUTH"));
  logged_in("app secret");
}

}  // namespace
}  // namespace quorate::commands
