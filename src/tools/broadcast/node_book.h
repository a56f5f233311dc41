#pragma once

#include <atomic>
#include <mutex>

#include "broadcast/seconders.h"
#include "wire/messages.h"

namespace harborline::broadcast {

// The nodes that have lately served any of a gateway's clients. A new client starts from those, since all in
// the key's file may have retired. It serves any thread.
class NodeBook {
 public:
  explicit NodeBook(Instant started) : heard_(started) {}

  void note(std::span<const wire::Contact> contacts, Instant now) {
    if (now - heard_.load() < kNoteEvery) return;
    heard_ = now;
    const std::lock_guard lock(mutex_);
    contacts_.assign(contacts.begin(), contacts.end());
  }
  std::vector<wire::Contact> contacts() const {
    const std::lock_guard lock(mutex_);
    return contacts_;
  }
  Instant heard() const { return heard_; }
  // Its clients tell the nodes of these.
  Seconders& seconders() { return seconders_; }

 private:
  // Shorter has the threads wait for each other more.
  static constexpr Duration kNoteEvery = 20ms;

  Seconders seconders_;
  std::atomic<Instant> heard_;
  mutable std::mutex mutex_;
  std::vector<wire::Contact> contacts_;
};

}  // namespace harborline::broadcast
