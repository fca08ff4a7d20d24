// Passes clients from a gateway that has been replaced to the one that replaces it, so that they notice
// nothing. Each of the two has one of these, and the host carries their messages in order.
//
// A client leaves between two requests, once the new gateway has had its login accepted. It stays while it
// has anything that only this gateway can honour, such as a subscription. Its writes in doubt go along, since
// its next write must cancel them (N7).
#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>

#include "gateway/clients/clients.h"
#include "gateway/clients/handover_messages.h"

namespace quorate::gateway {

class Handover {
 public:
  // The other gateway.
  class Peer {
   public:
    // A socket goes along with its unconsumed input, and must not be used afterwards. It may be null.
    virtual void send(std::string message, Socket* socket) = 0;
    virtual bool has_room() const = 0;

   protected:
    ~Peer() = default;
  };

  // The clients and the peer must outlive it.
  Handover(Clients& clients, Peer& peer) : clients_(clients), parts_(clients.parts()), peer_(peer) {}
  Handover(const Handover&) = delete;
  ~Handover() { keep_clients(); }

  // The old gateway tells what the new one must know before it serves.
  void brief();
  bool is_briefed() const { return briefed_; }
  // It has no map, and no node of a cluster has judged the login that the old gateway has sent.
  bool doubts_seeds() const { return !parts_.map.known() && (!questions_.empty() || found_no_node_); }
  void pass_clients() { passing_ = true; }
  void keep_clients();

  // `client` is the one that has been accepted for the message's socket, if it had one.
  void take(std::string_view message, SocketUser* client);
  // Call it before each turn of the gateway. It returns how soon it is next due.
  Duration turn();

 private:
  // What the new gateway has said of a login.
  struct Standing {
    bool asking = false;
    bool accepted = false;
    Instant good_until = Instant::min();
  };
  struct Question {
    std::shared_ptr<Login> login;
    Instant since;
  };

  void send(const handover::Message& message, Socket* socket = nullptr);
  void share_scripts();
  void answer_questions();
  void ask_about(const Login& login, Instant now);
  bool may_leave(const Client& client, Instant now) const;
  // Returns false if it must wait.
  bool try_to_pass(Client& client, Instant now);
  void take_in(Client& client, const handover::Traveller& traveller);

  Clients& clients_;
  Parts& parts_;
  Peer& peer_;
  bool briefed_ = false;
  bool found_no_node_ = false;
  std::uint64_t shared_edition_ = 0;  // Of the scripts.

  // In the old gateway.
  bool passing_ = false;
  std::map<std::pair<std::string, std::string>, Standing> standings_;
  std::set<std::uint64_t> leaving_;  // Clients that start no further request.
  Instant next_search_ = Instant::min();

  // In the new one.
  std::list<Question> questions_;
  std::set<std::shared_ptr<Login>> accepted_;  // Kept for the clients that are to come.
};

}  // namespace quorate::gateway
