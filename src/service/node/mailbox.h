#pragma once

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <atomic>

#include "base/codec.h"
#include "host/driver.h"

namespace harborline::node {

// Carries labelled messages to another thread in batches, so that a turn of the sender costs one wake-up.
template <class Label>
class Mailbox {
 public:
  using Handler = std::function<void(const Label&, ByteView)>;

  Mailbox(asio::io_context& io, Handler handler) : io_(io), handler_(std::move(handler)) {}

  // One sending thread's end.
  class Sender {
   public:
    explicit Sender(Mailbox& mailbox) : mailbox_(&mailbox) {}

    // False if the receiver is too far behind to take it.
    bool add(const Label& label, ByteView message, host::Delivery delivery) {
      const std::size_t limit = delivery == host::Delivery::kOrdered ? kMaxBytes : kMaxFleetingBytes;
      if (mailbox_->backlog_bytes_.load(std::memory_order_relaxed) > limit) return false;
      Writer writer(batch_);
      writer(label);
      writer.varint(message.size());
      writer.append(message.data(), message.size());
      return true;
    }

    bool empty() const { return batch_.empty(); }

    void flush() {
      if (batch_.empty()) return;
      mailbox_->backlog_bytes_ += batch_.size();
      asio::post(mailbox_->io_, [mailbox = mailbox_, batch = batch_] {
        mailbox->open(batch);
        mailbox->backlog_bytes_ -= batch.size();
      });
      clear(batch_);
    }

    // For a sender on the mailbox's own thread. The handler may add more, which waits for the next call.
    void deliver_now() {
      opening_.swap(batch_);
      mailbox_->open(opening_);
      clear(opening_);
    }

   private:
    // A buffer is used again, unless a whole copy has passed through it.
    static void clear(Bytes& buffer) {
      buffer.clear();
      if (buffer.capacity() > kMostKeptBytes) buffer.shrink_to_fit();
    }

    Mailbox* mailbox_;
    Bytes batch_;
    Bytes opening_;
  };

 private:
  // What a thread that has fallen behind may be owed, such as several regions' whole copies. More rides out a
  // longer stall, and costs memory.
  static constexpr std::size_t kMaxBytes = 256 << 20;
  static constexpr std::size_t kMaxFleetingBytes = 4 << 20;
  static constexpr std::size_t kMostKeptBytes = 1 << 20;

  void open(ByteView batch) const {
    for (Reader reader(batch); !reader.rest().empty();) {
      Label label;
      reader(label);
      handler_(label, reader.take(reader.varint()));
    }
  }

  asio::io_context& io_;
  Handler handler_;
  std::atomic<std::size_t> backlog_bytes_ = 0;
};

}  // namespace harborline::node
