// One attempt to reach a broker, for as long as it lasts. It never blocks.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "mqtt/dial.h"
#include "mqtt/session.h"

namespace harborline::mqtt {

// Any call may throw Error, with its cause, and that ends the connection.
class Connection {
 public:
  Connection(std::unique_ptr<Client> dialled, const SessionOptions& options);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  int descriptor() const { return mosquitto_socket(handle()); }
  bool wants_to_write() const { return mosquitto_want_write(handle()); }
  // Reads and writes what it can. Returns how many messages came.
  int exchange();
  bool is_up() const { return is_up_; }
  // Nothing waits to be written, and the broker has lately shown that it reads.
  bool is_keeping_up(Instant now) const;
  // Its last few answers each took longer than a scene may.
  bool is_slow() const { return slow_answers_ >= 3; }
  void publish(const std::string& topic, ByteView message, Instant now);

 private:
  mosquitto* handle() const { return client_->handle.get(); }
  void probe(Instant now);
  void on_connect(int reason);
  void on_subscribe(std::span<const int> reasons);
  void on_message(const mosquitto_message& message);
  void on_probe_answered();
  void on_published(int id, int reason);
  int publish_sample(const std::string& topic, ByteView message);
  void check(int result) const;

  const SessionOptions& options_;
  bool is_up_ = false;
  int messages_ = 0;
  int slow_answers_ = 0;
  std::optional<Instant> unanswered_since_ = BootClock::now();
  Instant heard_;
  Instant probe_at_;
  Instant sample_at_;
  std::map<int, std::string> samples_;  // The topics of those that are unanswered, by id.
  std::set<std::string> sampled_;       // In this round of the topics.
  bool has_warned_ = false;
  std::string refusal_;
  std::unique_ptr<Client> client_;
};

}  // namespace harborline::mqtt
