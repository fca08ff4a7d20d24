#include "client/stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

namespace quorate::client {

Stream::Stream(os::Fd socket, const std::string& host, const Access& access)
    : socket_(std::move(socket)), tls_(access.tls ? SSL_new(access.tls.get()) : nullptr, SSL_free) {
  if (!tls_) return;
  SSL_set_fd(tls_.get(), fd());
  SSL_set1_host(tls_.get(), host.c_str());
  SSL_set_connect_state(tls_.get());
}

std::size_t Stream::write(std::string_view bytes) {
  if (!tls_) return plain_outcome(::send(fd(), bytes.data(), bytes.size(), MSG_NOSIGNAL), POLLOUT);
  return tls_outcome(SSL_write(tls_.get(), bytes.data(), std::min<std::size_t>(bytes.size(), 1 << 20)));
}

std::size_t Stream::read(char* buffer, std::size_t size) {
  if (!tls_) return plain_outcome(::recv(fd(), buffer, size, 0), POLLIN);
  return tls_outcome(SSL_read(tls_.get(), buffer, static_cast<int>(size)));
}

std::size_t Stream::plain_outcome(ssize_t result, short event) {
  if (result > 0) return result;
  if (result == 0) throw ConnectionError("the connection was closed");
  if (errno != EAGAIN) throw ConnectionError(std::generic_category().message(errno));
  awaited_ = event;
  return 0;
}

std::size_t Stream::tls_outcome(int result) {
  if (result > 0) return result;
  const int error = SSL_get_error(tls_.get(), result);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) {
    awaited_ = error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT;
    return 0;
  }
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  if (const long verdict = SSL_get_verify_result(tls_.get()); verdict != X509_V_OK) {
    reason = X509_verify_cert_error_string(verdict);
  }
  throw ConnectionError(reason != nullptr ? std::string("TLS: ") + reason : "the connection was closed");
}

}  // namespace quorate::client
