#pragma once

#include <functional>
#include <future>
#include <optional>
#include <vector>

namespace harborline {

// Reads the next batch of items on another thread while this one is used. An error in reading is thrown from
// front().
template <class Item>
class ReadAhead {
 public:
  // `read` gives nothing at the end.
  ReadAhead(std::function<std::optional<Item>()> read, std::size_t batch)
      : read_(std::move(read)), batch_(batch) {
    start();
  }
  ReadAhead(const ReadAhead&) = delete;
  ReadAhead& operator=(const ReadAhead&) = delete;

  // Null at the end. Valid until the next pop().
  Item* front() {
    if (next_ == items_.size() && coming_.valid()) {
      items_ = coming_.get();
      next_ = 0;
      if (items_.size() == batch_) start();
    }
    return next_ < items_.size() ? &items_[next_] : nullptr;
  }
  Item pop() { return std::move(items_[next_++]); }

 private:
  void start() {
    coming_ = std::async(std::launch::async, [this] {
      std::vector<Item> items;
      while (items.size() < batch_) {
        std::optional<Item> item = read_();
        if (!item) break;
        items.push_back(std::move(*item));
      }
      return items;
    });
  }

  std::function<std::optional<Item>()> read_;
  std::size_t batch_;
  std::vector<Item> items_;
  std::size_t next_ = 0;
  std::future<std::vector<Item>> coming_;  // Last, so that it is waited for first.
};

}  // namespace harborline
