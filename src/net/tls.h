// TLS over memory buffers, so that it sits on any way of moving bytes.
#pragma once

#include <openssl/bio.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "resp/buffer.h"

namespace quorate::net {

class TlsSession {
 public:
  TlsSession() = default;  // It is never established, and must be given no input.
  explicit TlsSession(SSL* ssl);
  TlsSession(const TlsSession&) = delete;
  ~TlsSession();

  // Appends what `bytes` completes to `plain`. False if the peer does not speak TLS or is not trusted.
  bool decrypt(std::string_view bytes, resp::Buffer& plain);
  // That place in the plain text, plus the framing of the records that end before it. It may not go back.
  std::uint64_t wire_position(std::uint64_t plain);
  // After decrypt has failed: why, in OpenSSL's words. The text is static.
  const char* failure() const { return failure_; }
  bool established() const;
  bool accepts() const;  // It is the server's end.
  bool has_spoken() const { return has_spoken_; }
  // Returns how much of `plain` it took: nothing until the handshake is over.
  std::size_t encrypt(std::string_view plain);
  // The peer has said that it will send no more, though its socket may stay open. Do not decrypt after that.
  bool input_ended() const;
  // Adds the notice that this side will send no more, if the handshake is over and nothing has failed.
  void end_output();

  // What is ready for the wire.
  std::string_view output() const { return output_; }
  void discard_output(std::size_t bytes);

  // About how much more memory it holds than an idle session does.
  std::size_t buffer_bytes() const;

 private:
  struct Place {
    std::uint64_t plain = 0;
    std::uint64_t wire = 0;
  };

  static const BIO_METHOD* wire_method();

  SSL* ssl_ = nullptr;
  bool has_spoken_ = false;
  bool amid_record_ = false;
  std::string_view input_;  // Only during decrypt.
  Place taken_;
  std::deque<Place> record_ends_;  // Those that wire_position() has yet to pass.
  std::uint64_t framing_passed_ = 0;
  std::string output_;
  const char* failure_ = "";
};

// Paths of PEM files. A client may have no certificate and key, and a server no authority.
struct TlsFiles {
  std::string certificate;
  std::string key;
  std::string authority;  // Each certificate in it is trusted, a root or not.
};

// A certificate and whom it trusts. Copies share them, and its const methods are safe from any thread.
class TlsContext {
 public:
  // Throws std::runtime_error, naming the file.
  explicit TlsContext(TlsFiles files);

  std::unique_ptr<TlsSession> accept(bool demand_certificate) const;
  // The peer's certificate must have `name`, unless that is empty.
  std::unique_ptr<TlsSession> connect(const std::string& name = "") const;

  // The files' new contents, if any has changed. Throws like the constructor, or if a sound certificate would
  // give way to a flawed one.
  std::optional<TlsContext> reloaded(bool among_peers = false) const;
  // Unix seconds at which the first certificate of its chain expires. A spare one, such as an old
  // cross-signature, counts only until then: some clients may need it, but a sound path does without.
  std::int64_t expires_at() const;
  std::int64_t valid_from() const { return valid_from_; }
  // Why a peer with the same authority would refuse the certificate, at either end of a link. Empty if none.
  std::string flaw_among_peers() const;

 private:
  std::string flaw(bool among_peers) const;

  TlsFiles files_;
  std::string file_stamps_;
  std::shared_ptr<SSL_CTX> context_;
  std::int64_t valid_from_ = 0;
  std::int64_t path_expires_at_ = INT64_MAX;
  std::vector<std::int64_t> chain_expiries_;
};

}  // namespace quorate::net
