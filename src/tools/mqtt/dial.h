// Opens a connection to a broker, within a time limit.
#pragma once

#include <mosquitto.h>

#include <memory>
#include <stop_token>

#include "base/time.h"
#include "mqtt/broker.h"

namespace harborline::mqtt {

// For any answer. Shorter finds a dead broker sooner, and gives up on a busy one.
inline constexpr Duration kPatience = 3s;

// The library's client, with all that it points to.
struct Client {
  std::string host;
  std::string detail;     // The library's own account of a failure.
  void* owner = nullptr;  // For handlers, which are given the Client.
  std::unique_ptr<mosquitto, decltype(&mosquitto_destroy)> handle{nullptr, mosquitto_destroy};

  // Throws Error, with its cause, unless the result is a success.
  void check(int result) const;
};

// The broker has not yet answered. `turn` chooses among its addresses. Throws Error, with its cause.
std::unique_ptr<Client> dial(const Broker& broker, const std::string& client_id, std::size_t turn,
                             const std::stop_token& stop);

}  // namespace harborline::mqtt
