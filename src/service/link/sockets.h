#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>

#include "base/endpoint.h"
#include "base/time.h"

namespace harborline::link {

using Socket = asio::ip::tcp::socket;

asio::ip::address address_of(const Endpoint& endpoint);

// Makes a connected socket send at once, never block, and break when its peer acknowledges nothing for
// `patience`. Without that, TCP backs off for minutes, and is slow to notice that a partition has healed.
void tune(Socket& socket, Duration patience);

// The socket counts as writable only while it holds less than this that it has yet to send.
void limit_unsent(Socket& socket, std::size_t bytes);
std::size_t unsent_bytes(Socket& socket);

// Finds a peer that has vanished even while there is nothing to send.
void probe_when_quiet(Socket& socket);

// Resets the connection, so that the kernel doesn't go on offering what was queued.
void reset(Socket& socket);

// A socket for each of a thousand nodes is more than the usual soft limit.
void allow_many_sockets();

}  // namespace harborline::link
