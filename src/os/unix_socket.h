// Unix sockets between two processes of one machine, and the passing of descriptors over them.
#pragma once

#include <sys/socket.h>

#include <deque>
#include <span>
#include <string>
#include <string_view>

#include "os/fd.h"

namespace quorate::os {

// An abstract name has no file and no permissions, and ends with its socket. Each gives no descriptor if it
// fails.
Fd listen_abstract(const std::string& name);
Fd connect_abstract(const std::string& name);

ucred peer_credentials(int socket);
std::string unix_path_of(int socket);

// Neither waits. This one returns how many bytes have gone. If any have, so have the descriptors, of which
// there may be eight.
std::size_t send_with_descriptors(int socket, std::string_view bytes, std::span<const Fd> descriptors);
// Appends what has come. It returns false at the end of the input, or if a descriptor has found no room.
bool receive_with_descriptors(int socket, std::string& bytes, std::deque<Fd>& descriptors);

}  // namespace quorate::os
