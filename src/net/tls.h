// TLS over memory buffers, so that it sits on any way of moving bytes.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>

#include "resp/buffer.h"

namespace quorate::net {

class TlsSession {
 public:
  explicit TlsSession(SSL* ssl);
  TlsSession(const TlsSession&) = delete;
  ~TlsSession();

  // Appends what `bytes` completes to `plain`. False if the peer does not speak TLS or is not trusted.
  bool decrypt(std::string_view bytes, resp::Buffer& plain);
  // Returns how much of `plain` it took: nothing until the handshake is over.
  std::size_t encrypt(std::string_view plain);
  // The peer has said that it will send no more, though its socket may stay open. Do not decrypt after that.
  bool input_ended() const;
  // Adds the notice that this side will send no more, if the handshake is over and nothing has failed.
  void end_output();

  // What is ready for the wire.
  std::string_view output() const { return output_; }
  void discard_output(std::size_t bytes);

 private:
  void collect_output();

  SSL* ssl_;
  std::string output_;
};

// A node's certificate and whom it trusts.
class TlsContext {
 public:
  // All three are paths of PEM files. Throws std::runtime_error, naming the file.
  TlsContext(const std::string& certificate, const std::string& key, const std::string& authority);

  std::unique_ptr<TlsSession> accept(bool demand_certificate) const;
  std::unique_ptr<TlsSession> connect() const;

 private:
  std::shared_ptr<SSL_CTX> context_;
};

}  // namespace quorate::net
