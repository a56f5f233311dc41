#pragma once

#include <atomic>
#include <vector>

namespace harborline::replay {

// A bounded queue whose places are taken in order, filled in any order by any thread, and emptied in order.
// One thread at a time may reserve, and one at a time may use the front.
template <class Item>
class OrderedQueue {
 public:
  explicit OrderedQueue(std::size_t capacity) : slots_(capacity) {}

  bool full() const { return reserved_ - popped_ == slots_.size(); }
  bool empty() const { return reserved_ == popped_; }
  std::size_t reserved() const { return reserved_; }

  // It must not be full.
  std::size_t reserve() { return reserved_++; }
  Item& operator[](std::size_t place) { return slot(place).item; }
  void mark_filled(std::size_t place) { slot(place).filled = true; }

  // Null until it is filled.
  Item* front() {
    Slot& first = slot(popped_);
    return first.filled ? &first.item : nullptr;
  }
  void pop() {
    slot(popped_).filled = false;
    ++popped_;
  }

 private:
  struct alignas(64) Slot {
    Item item;
    std::atomic<bool> filled = false;
  };
  Slot& slot(std::size_t place) { return slots_[place % slots_.size()]; }

  std::vector<Slot> slots_;
  std::atomic<std::size_t> reserved_ = 0;
  std::atomic<std::size_t> popped_ = 0;
};

}  // namespace harborline::replay
