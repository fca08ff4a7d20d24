#include "net/tls.h"

#include <gmock/gmock.h>
#include <malloc.h>
#include <openssl/pem.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>

namespace quorate::net {
namespace {

using testing::HasSubstr;
using testing::Not;

std::atomic<std::int64_t> openssl_bytes;

void* counted_realloc(void* old, std::size_t size, const char*, int) {
  openssl_bytes -= static_cast<std::int64_t>(::malloc_usable_size(old));
  void* const block = std::realloc(old, size);
  openssl_bytes += static_cast<std::int64_t>(::malloc_usable_size(block));
  return block;
}

// OpenSSL takes these only before its first allocation.
const int kCounting = CRYPTO_set_mem_functions(
    [](std::size_t size, const char*, int) { return counted_realloc(nullptr, size, "", 0); }, counted_realloc,
    [](void* block, const char*, int) {
      openssl_bytes -= static_cast<std::int64_t>(::malloc_usable_size(block));
      std::free(block);
    });

// It trusts its own certificate, which names "node.test".
TlsContext self_signed() {
  const std::string path = testing::TempDir() + "quorate-tls-" + std::to_string(::getpid());
  EVP_PKEY* const key = EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519");
  X509* const certificate = X509_new();
  X509_NAME* const name = X509_get_subject_name(certificate);
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const unsigned char*>("node.test"),
                             -1, -1, 0);
  X509_set_issuer_name(certificate, name);
  X509_gmtime_adj(X509_getm_notBefore(certificate), -3600);
  X509_gmtime_adj(X509_getm_notAfter(certificate), 3600);
  X509_set_pubkey(certificate, key);
  X509_sign(certificate, key, nullptr);
  BIO* const file = BIO_new_file(path.c_str(), "w");
  PEM_write_bio_X509(file, certificate);
  PEM_write_bio_PrivateKey(file, key, nullptr, nullptr, 0, nullptr, nullptr);
  BIO_free(file);
  X509_free(certificate);
  EVP_PKEY_free(key);
  TlsContext context({path, path, path});
  std::filesystem::remove(path);
  return context;
}

// Hands over all of one end's output, `step` bytes at a time, and returns what the other end made of it.
std::string carry(TlsSession& from, TlsSession& to, std::size_t step = SIZE_MAX) {
  resp::Buffer plain;
  while (!from.output().empty()) {
    const std::string bytes(from.output().substr(0, step));
    from.discard_output(bytes.size());
    EXPECT_TRUE(to.decrypt(bytes, plain)) << to.failure();
  }
  return std::string(plain.view());
}

class Tls : public testing::Test {
 protected:
  void shake_hands(std::size_t step) {
    while (!client_->output().empty()) {
      carry(*client_, *server_, step);
      carry(*server_, *client_, step);
    }
    ASSERT_TRUE(client_->established() && server_->established());
  }

  const TlsContext context_ = self_signed();
  const std::unique_ptr<TlsSession> client_ = context_.connect("node.test");
  const std::unique_ptr<TlsSession> server_ = context_.accept(true);
};

TEST_F(Tls, AnIdleSessionKeepsNoRoomForItsLargestMessage) {
  ASSERT_EQ(kCounting, 1);
  shake_hands(SIZE_MAX);
  const std::int64_t before = openssl_bytes;
  const std::string large(256 << 10, 'v');
  ASSERT_EQ(client_->encrypt(large), large.size());
  EXPECT_TRUE(carry(*client_, *server_) == large);
  ASSERT_EQ(server_->encrypt(large), large.size());
  EXPECT_TRUE(carry(*server_, *client_) == large);
  EXPECT_LT(openssl_bytes - before, 4096);
}

TEST_F(Tls, RecordsMayBeCutAnywhere) {
  shake_hands(1);
  std::string message;
  for (int i = 0; i < 8000; ++i) message += std::to_string(i);
  for (const std::size_t step : {1, 5, 16'384, 16'407}) {
    ASSERT_EQ(client_->encrypt(message), message.size());
    EXPECT_TRUE(carry(*client_, *server_, step) == message) << step;
  }
  client_->encrypt("last");
  client_->end_output();
  EXPECT_EQ(carry(*client_, *server_), "last");
  EXPECT_TRUE(server_->input_ended());
}

TEST_F(Tls, AClientSendsTheServersNameButNoAddress) {
  EXPECT_THAT(std::string(client_->output()), HasSubstr("node.test"));
  for (const std::string address : {"192.0.2.1", "2001:db8::1"})
    EXPECT_THAT(std::string(context_.connect(address)->output()), Not(HasSubstr(address)));
}

}  // namespace
}  // namespace quorate::net
