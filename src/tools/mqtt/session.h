// A client of one MQTT 5 broker, on a thread of its own. Nothing is retained, sent again or kept
// for later, since what is late is of no use.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"
#include "mqtt/broker.h"

namespace harborline::mqtt {

// The handlers run on the session's thread, and any may be empty.
struct SessionOptions {
  std::string client_id;            // If empty, one is drawn at random.
  std::vector<std::string> topics;  // To subscribe to. It hears neither itself nor what was retained.
  bool reconnects = true;
  std::function<void(std::string_view topic, ByteView message)> on_message;
  std::function<void()> on_lull;        // After each batch of messages.
  std::function<void()> on_subscribed;  // Whatever was sent before this is lost.
  // Of a message that is too large for the broker, or of a sample of others, which go at QoS 1.
  std::function<void(std::string_view topic, std::string_view cause)> on_refused;
};

class Session {
 public:
  Session(Broker broker, SessionOptions options);
  ~Session();

  // From any thread, and it never waits. The message is dropped unless it can leave by `good_until`, to a
  // broker that is keeping up.
  void publish(std::string topic, Bytes message, Instant good_until);

  // The broker has accepted it, and all its subscriptions.
  bool is_connected() const;
  // The broker's answers keep taking longer than a scene may.
  bool is_slow() const;
  // A sentence for an operator, unless it is connected.
  std::optional<std::string> trouble() const;
  // Only one that doesn't reconnect ever has.
  bool has_ended() const;
  std::uint64_t published() const;
  std::uint64_t dropped() const;

 private:
  class Loop;
  std::unique_ptr<Loop> loop_;
};

}  // namespace harborline::mqtt
