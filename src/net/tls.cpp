#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <stdexcept>

namespace quorate::net {
namespace {

void require(int result, const std::string& doing) {
  if (result == 1) return;
  const unsigned long error = ERR_get_error();
  const char* reason =
      ERR_SYSTEM_ERROR(error) ? strerror(ERR_GET_REASON(error)) : ERR_reason_error_string(error);
  throw std::runtime_error(doing + ": " + (reason != nullptr ? reason : "unknown error"));
}

}  // namespace

TlsSession::TlsSession(SSL* ssl) : ssl_(ssl) {
  SSL_set_bio(ssl_, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_do_handshake(ssl_);
  collect_output();
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

bool TlsSession::decrypt(std::string_view bytes, resp::Buffer& plain) {
  ERR_clear_error();
  BIO_write(SSL_get_rbio(ssl_), bytes.data(), static_cast<int>(bytes.size()));
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  int size = 0;
  while ((size = SSL_read(ssl_, record.data(), record.size())) > 0)
    plain.append(std::string_view(record.data(), size));
  const int error = SSL_get_error(ssl_, size);
  collect_output();
  return error == SSL_ERROR_WANT_READ || error == SSL_ERROR_ZERO_RETURN;
}

std::size_t TlsSession::encrypt(std::string_view plain) {
  std::size_t taken = 0;
  if (plain.empty() || SSL_is_init_finished(ssl_) == 0) return 0;
  SSL_write_ex(ssl_, plain.data(), plain.size(), &taken);
  collect_output();
  return taken;
}

bool TlsSession::input_ended() const { return (SSL_get_shutdown(ssl_) & SSL_RECEIVED_SHUTDOWN) != 0; }

void TlsSession::end_output() {
  if (SSL_is_init_finished(ssl_) != 0) SSL_shutdown(ssl_);
  collect_output();
}

void TlsSession::discard_output(std::size_t bytes) {
  output_.erase(0, bytes);
  if (output_.empty()) output_.shrink_to_fit();
}

void TlsSession::collect_output() {
  BIO* const wire = SSL_get_wbio(ssl_);
  const std::size_t size = BIO_ctrl_pending(wire);
  if (size == 0) return;
  output_.resize(output_.size() + size);
  BIO_read(wire, output_.data() + output_.size() - size, static_cast<int>(size));
}

TlsContext::TlsContext(const std::string& certificate, const std::string& key, const std::string& authority)
    : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* const context = context_.get();
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  require(SSL_CTX_use_certificate_chain_file(context, certificate.c_str()), "reading " + certificate);
  require(SSL_CTX_use_PrivateKey_file(context, key.c_str(), SSL_FILETYPE_PEM), "reading " + key);
  require(SSL_CTX_check_private_key(context), "matching " + key + " with " + certificate);
  require(SSL_CTX_load_verify_file(context, authority.c_str()), "reading " + authority);
}

std::unique_ptr<TlsSession> TlsContext::accept(bool demand_certificate) const {
  SSL* const ssl = SSL_new(context_.get());
  SSL_set_verify(
      ssl, demand_certificate ? SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT : SSL_VERIFY_NONE, nullptr);
  SSL_set_accept_state(ssl);
  return std::make_unique<TlsSession>(ssl);
}

// Nodes change address, so a peer is trusted for its certificate's issuer and not for the name in it.
std::unique_ptr<TlsSession> TlsContext::connect() const {
  SSL* const ssl = SSL_new(context_.get());
  SSL_set_verify(ssl, SSL_VERIFY_PEER, nullptr);
  SSL_set_connect_state(ssl);
  return std::make_unique<TlsSession>(ssl);
}

}  // namespace quorate::net
