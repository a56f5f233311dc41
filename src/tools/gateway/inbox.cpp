#include "gateway/inbox.h"

namespace harborline::gateway {
namespace {

// The first is about what a shard can translate within the longest wait.
constexpr std::size_t kMostBoundBytes = 64 << 20;
constexpr std::size_t kMostUnboundBytes = 4 << 20;

std::size_t bytes_of(const Parcel& parcel) {
  const auto* topic = std::get_if<std::string>(&parcel.origin);
  return sizeof parcel + parcel.bytes->size() * (parcel.envelope.seal ? 2 : 1) +
         (topic != nullptr ? topic->size() : 0);
}

}  // namespace

void Inbox::add(Parcel parcel) {
  const std::lock_guard lock(mutex_);
  const bool is_bound = parcel.sender.is_bound();
  Queue& queue = is_bound ? bound_ : unbound_;
  if (queue.bytes > (is_bound ? kMostBoundBytes : kMostUnboundBytes)) return shed(parcel, parcel.arrived);
  int& waiting = waiting_[parcel.sender];
  if (waiting == kMostOfOneSender) {
    ++too_frequent_;
    return;
  }
  ++waiting;
  queue.bytes += bytes_of(parcel);
  queue.parcels.push_back(std::move(parcel));
}

void Inbox::take(std::size_t most, Instant now, std::vector<Parcel>& out) {
  out.clear();
  const std::lock_guard lock(mutex_);
  for (Queue* queue : {&bound_, &unbound_}) {
    for (; out.size() < most && !queue->parcels.empty(); queue->parcels.pop_front()) {
      Parcel& parcel = queue->parcels.front();
      queue->bytes -= bytes_of(parcel);
      if (const auto entry = waiting_.find(parcel.sender); --entry->second == 0) waiting_.erase(entry);
      now - parcel.arrived > kLongestWait ? shed(parcel, now) : out.push_back(std::move(parcel));
    }
  }
}

bool Inbox::is_empty() const {
  const std::lock_guard lock(mutex_);
  return waiting_.empty();
}

void Inbox::shed(const Parcel& parcel, Instant now) {
  ++overloaded_;
  if (parcel.sender.is_bound()) losses_.note(now);
}

}  // namespace harborline::gateway
