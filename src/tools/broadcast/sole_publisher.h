// Gateways that would publish the same take turns, or their frames would interleave on its topics. They use
// one client id, and a broker shuts out its last holder whenever another connects with it.
#pragma once

#include <mutex>
#include <optional>

#include "broadcast/claims.h"
#include "broadcast/watch.h"
#include "mqtt/session.h"

namespace harborline::broadcast {

// One thread at a time may call it.
class SolePublisher {
 public:
  // Those with the same `duty` take turns. Those with the same `pattern` of vehicles' topics share those out.
  SolePublisher(const mqtt::Broker& broker, std::string_view duty, std::string_view pattern);

  // Call it every few milliseconds, with how many series of scenes it could publish now. One that could
  // publish more takes over.
  void tick(Instant now, std::size_t served);
  // Of a scene that was asked for then. The last publisher may have had a later frame than one that was asked
  // for in its time.
  bool may_publish(Instant asked) const { return asked >= publishing_since_; }
  // Call it ten times a second.
  void claim(std::vector<VehicleId> vehicles, Instant now);
  bool may_publish(VehicleId vehicle, Instant asked) const;
  void publish(std::string topic, Bytes message, Instant asked);
  std::optional<std::string> trouble() const;  // From any thread.

 private:
  void hear(std::string_view topic, ByteView beat);
  void note_trouble(std::string trouble, Duration lasting);
  void note_refusal(std::string_view topic, std::string_view cause);
  void restart_watch();
  bool should_take_over(std::size_t served, Instant now);

  mqtt::Broker broker_;
  std::string client_id_;
  std::string beat_topic_;
  std::string claims_topic_;
  Instant publishing_since_ = Instant::max();
  Instant next_beat_;
  mutable std::mutex mutex_;
  Watch watch_;  // These two are shared with the watcher's thread.
  Claims claims_;
  std::string trouble_;  // The latest. These two are shared with the publisher's thread.
  Instant trouble_lapses_;
  mqtt::Session watcher_;
  std::optional<mqtt::Session> publisher_;
};

}  // namespace harborline::broadcast
