#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <stdexcept>
#include <utility>

#include "os/openssl.h"
#include "os/socket.h"

namespace quorate::net {
namespace {

void require(int result, const std::string& doing) {
  if (result == 1) return;
  const unsigned long error = ERR_get_error();
  const char* reason =
      ERR_SYSTEM_ERROR(error) ? strerror(ERR_GET_REASON(error)) : ERR_reason_error_string(error);
  throw std::runtime_error(doing + ": " + (reason != nullptr ? reason : "unknown error"));
}

// For an encrypted key, OpenSSL would by itself wait for a pass phrase on the terminal or standard input.
void use_key(SSL_CTX* context, const std::string& path) {
  bool encrypted = false;
  SSL_CTX_set_default_passwd_cb_userdata(context, &encrypted);
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void* flag) {
    *static_cast<bool*>(flag) = true;
    return -1;
  });
  const int result = SSL_CTX_use_PrivateKey_file(context, path.c_str(), SSL_FILETYPE_PEM);
  SSL_CTX_set_default_passwd_cb(context, nullptr);
  SSL_CTX_set_default_passwd_cb_userdata(context, nullptr);
  if (encrypted) throw std::runtime_error(path + " is encrypted. Give a key with no pass phrase");
  require(result, "reading " + path);
}

// Changes when a file is written or replaced.
std::string stamps_of(const TlsFiles& files) {
  std::string stamps;
  for (const std::string& path : {files.certificate, files.key, files.authority}) {
    struct stat file = {};
    ::stat(path.c_str(), &file);
    for (const std::int64_t part :
         {static_cast<std::int64_t>(file.st_ino), file.st_size, file.st_ctim.tv_sec, file.st_ctim.tv_nsec})
      stamps += std::to_string(part) + ' ';
  }
  return stamps;
}

std::int64_t unix_seconds(const ASN1_TIME* encoded) {
  tm time{};
  ASN1_TIME_to_tm(encoded, &time);
  return ::timegm(&time);
}

std::vector<std::int64_t> expiries_of(const STACK_OF(X509) * chain) {
  std::vector<std::int64_t> ends;
  for (int i = 0; i < sk_X509_num(chain); ++i)
    ends.push_back(unix_seconds(X509_get0_notAfter(sk_X509_value(chain, i))));
  return ends;
}

STACK_OF(X509) * chain_of(SSL_CTX* context) {
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, &chain);
  return chain;
}

// OpenSSL would parse their extensions in the first handshake, when other threads may be reading them.
void parse_authorities(SSL_CTX* context) {
  const STACK_OF(X509_OBJECT)* const objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context));
  for (int i = 0; i < sk_X509_OBJECT_num(objects); ++i) {
    if (X509* const authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, i)))
      X509_check_purpose(authority, -1, 0);
  }
  ERR_clear_error();
}

using Verification = std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)>;

// Checks the context's own certificate as a peer would.
Verification verify_own(SSL_CTX* context, int purpose) {
  Verification check(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context), SSL_CTX_get0_certificate(context),
                      chain_of(context));
  X509_STORE_CTX_set_purpose(check.get(), purpose);
  X509_verify_cert(check.get());
  return check;
}

}  // namespace

// OpenSSL's own memory buffers never shrink, so an idle connection would keep room for its largest message.
const BIO_METHOD* TlsSession::wire_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* const made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "session");
    BIO_meth_set_read(made, [](BIO* wire, char* into, int room) {
      TlsSession& session = *static_cast<TlsSession*>(BIO_get_data(wire));
      std::string_view& input = session.input_;
      // Between records, OpenSSL is in the state "read header" and asks for a whole one.
      session.amid_record_ =
          room != SSL3_RT_HEADER_LENGTH || std::string_view(SSL_rstate_string(session.ssl_)) != "RH";
      BIO_clear_retry_flags(wire);
      if (input.empty()) return BIO_set_retry_read(wire), -1;
      const std::size_t size = input.copy(into, room);
      input.remove_prefix(size);
      return static_cast<int>(size);
    });
    BIO_meth_set_write(made, [](BIO* wire, const char* bytes, int size) {
      static_cast<TlsSession*>(BIO_get_data(wire))->output_.append(bytes, size);
      return size;
    });
    BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return made;
  }();
  return method;
}

TlsSession::TlsSession(SSL* ssl) : ssl_(ssl) {
  BIO* const wire = BIO_new(wire_method());
  BIO_set_data(wire, this);
  SSL_set_bio(ssl_, wire, wire);
  SSL_do_handshake(ssl_);
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

bool TlsSession::decrypt(std::string_view bytes, resp::Buffer& plain) {
  ERR_clear_error();
  input_ = bytes;
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  int size = 0;
  taken_.wire += bytes.size();
  while ((size = SSL_read(ssl_, record.data(), record.size())) > 0) {
    plain.append(std::string_view(record.data(), size));
    taken_.plain += size;
    record_ends_.push_back({taken_.plain, taken_.wire - input_.size()});
  }
  const int error = SSL_get_error(ssl_, size);
  input_ = {};
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_ZERO_RETURN) return true;
  const long verdict = SSL_get_verify_result(ssl_);
  failure_ = verdict != X509_V_OK ? X509_verify_cert_error_string(verdict)
                                  : ERR_reason_error_string(ERR_peek_error());
  if (failure_ == nullptr) failure_ = "unknown error";
  return false;
}

std::uint64_t TlsSession::wire_position(std::uint64_t plain) {
  for (; !record_ends_.empty() && record_ends_.front().plain <= plain; record_ends_.pop_front())
    framing_passed_ = record_ends_.front().wire - record_ends_.front().plain;
  return plain + framing_passed_;
}

bool TlsSession::established() const { return ssl_ != nullptr && SSL_is_init_finished(ssl_) != 0; }

bool TlsSession::accepts() const { return SSL_is_server(ssl_) != 0; }

std::size_t TlsSession::encrypt(std::string_view plain) {
  std::size_t taken = 0;
  if (plain.empty() || !established()) return 0;
  const std::size_t records = plain.size() / SSL3_RT_MAX_PLAIN_LENGTH + 1;
  output_.reserve(output_.size() + plain.size() + records * SSL3_RT_SEND_MAX_ENCRYPTED_OVERHEAD);
  SSL_write_ex(ssl_, plain.data(), plain.size(), &taken);
  return taken;
}

bool TlsSession::input_ended() const { return (SSL_get_shutdown(ssl_) & SSL_RECEIVED_SHUTDOWN) != 0; }

void TlsSession::end_output() {
  if (established()) SSL_shutdown(ssl_);
}

void TlsSession::discard_output(std::size_t bytes) {
  has_spoken_ |= bytes > 0;
  output_.erase(0, bytes);
  if (output_.empty()) output_.shrink_to_fit();
}

// OpenSSL keeps a buffer for the largest record from a record's first byte on. A handshake has another for
// its messages, and its keys.
std::size_t TlsSession::buffer_bytes() const {
  constexpr std::size_t kRecordBytes = 20 << 10;
  return output_.size() + (!established() ? 2 * kRecordBytes : amid_record_ ? kRecordBytes : 0);
}

TlsContext::TlsContext(TlsFiles files)
    : files_(std::move(files)),
      file_stamps_(stamps_of(files_)),
      context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  const auto& [certificate, key, authority] = files_;
  os::require_openssl(context_ != nullptr, "TLS");
  ERR_clear_error();
  SSL_CTX* const context = context_.get();
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  X509_STORE_set_flags(SSL_CTX_get_cert_store(context), X509_V_FLAG_PARTIAL_CHAIN);
  if (!authority.empty())
    require(SSL_CTX_load_verify_file(context, authority.c_str()), "reading " + authority);
  parse_authorities(context);
  if (certificate.empty()) return;
  require(SSL_CTX_use_certificate_chain_file(context, certificate.c_str()), "reading " + certificate);
  use_key(context, key);
  require(SSL_CTX_check_private_key(context), "matching " + key + " with " + certificate);
  // Left to itself, OpenSSL would complete and verify the chain in every handshake.
  if (sk_X509_num(chain_of(context)) <= 0) {
    SSL_CTX_build_cert_chain(context, SSL_BUILD_CHAIN_FLAG_NO_ROOT | SSL_BUILD_CHAIN_FLAG_IGNORE_ERROR |
                                          SSL_BUILD_CHAIN_FLAG_CLEAR_ERROR);
  }
  valid_from_ = unix_seconds(X509_get0_notBefore(SSL_CTX_get0_certificate(context)));
  path_expires_at_ = unix_seconds(X509_get0_notAfter(SSL_CTX_get0_certificate(context)));
  chain_expiries_ = expiries_of(chain_of(context));
  const Verification check = verify_own(context, X509_PURPOSE_SSL_SERVER);
  const bool sound = X509_STORE_CTX_get_error(check.get()) == X509_V_OK;
  for (const std::int64_t end : sound ? expiries_of(X509_STORE_CTX_get0_chain(check.get())) : chain_expiries_)
    path_expires_at_ = std::min(path_expires_at_, end);
}

std::int64_t TlsContext::expires_at() const {
  const std::int64_t now = std::time(nullptr);
  std::int64_t first = path_expires_at_;
  for (const std::int64_t end : chain_expiries_) {
    if (end > now) first = std::min(first, end);
  }
  return first;
}

std::optional<TlsContext> TlsContext::reloaded(bool among_peers) const {
  if (stamps_of(files_) == file_stamps_) return std::nullopt;
  TlsContext changed(files_);
  if (const std::string why = changed.flaw(among_peers); !why.empty() && flaw(among_peers).empty())
    throw std::runtime_error(files_.certificate + ": " + why);
  return changed;
}

// Clients may trust another authority than this one does, so for them only the dates can be judged.
std::string TlsContext::flaw(bool among_peers) const {
  const std::int64_t now = std::time(nullptr);
  if (now > expires_at()) return "certificate has expired";
  if (now < valid_from_) return "certificate is not yet valid";
  return among_peers ? flaw_among_peers() : "";
}

std::string TlsContext::flaw_among_peers() const {
  for (const int purpose : {X509_PURPOSE_SSL_SERVER, X509_PURPOSE_SSL_CLIENT}) {
    const int verdict = X509_STORE_CTX_get_error(verify_own(context_.get(), purpose).get());
    if (verdict == X509_V_ERR_INVALID_PURPOSE) return "it must allow both serverAuth and clientAuth";
    if (verdict != X509_V_OK) return X509_verify_cert_error_string(verdict);
  }
  return "";
}

std::unique_ptr<TlsSession> TlsContext::accept(bool demand_certificate) const {
  SSL* const ssl = SSL_new(context_.get());
  SSL_set_verify(
      ssl, demand_certificate ? SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT : SSL_VERIFY_NONE, nullptr);
  SSL_set_accept_state(ssl);
  return std::make_unique<TlsSession>(ssl);
}

std::unique_ptr<TlsSession> TlsContext::connect(const std::string& name) const {
  // An absolute name ends in a dot, which certificates and server names leave out.
  const std::string host = name.size() > 1 && name.ends_with('.') ? name.substr(0, name.size() - 1) : name;
  SSL* const ssl = SSL_new(context_.get());
  if (!host.empty()) SSL_set1_host(ssl, host.c_str());
  // A proxy in front of several servers chooses by this name. An address may not be given as one.
  if (!host.empty() && !os::Endpoint::numeric({host})) SSL_set_tlsext_host_name(ssl, host.c_str());
  SSL_set_verify(ssl, SSL_VERIFY_PEER, nullptr);
  SSL_set_connect_state(ssl);
  return std::make_unique<TlsSession>(ssl);
}

}  // namespace quorate::net
