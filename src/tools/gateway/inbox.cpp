#include "gateway/inbox.h"

namespace harborline::gateway {
namespace {

// Longer lets a forger jump the queue more seldom, and keeps an honest unit behind for longer.
constexpr Duration kSuspectFor = 5s;
// A topic may name a tile, so a fleet goes through many. More holds more memory.
constexpr std::size_t kMostKnownOrigins = 1 << 16;
// Senders whose shed messages wait to be placed. Any more mark every road.
constexpr std::size_t kMostShed = 1 << 14;

// A port is too easily changed to count.
std::size_t hash_of(const Origin& origin) {
  const auto* topic = std::get_if<std::string>(&origin);
  const auto* from = std::get_if<Endpoint>(&origin);
  return std::hash<std::string_view>{}(
      topic != nullptr
          ? std::string_view(*topic)
          : std::string_view(reinterpret_cast<const char*>(from->address.data()), from->address.size()));
}

std::size_t bytes_of(const Parcel& parcel) {
  const auto* topic = std::get_if<std::string>(&parcel.origin);
  return sizeof parcel + parcel.bytes->size() * (parcel.envelope.seal ? 2 : 1) +
         (topic != nullptr ? topic->size() : 0);
}

}  // namespace

void Inbox::add(Parcel parcel) {
  const std::lock_guard lock(mutex_);
  if (bound_.parcels.empty()) behind_since_ = parcel.arrived;
  Queue& queue = queue_for(parcel);
  if (queue.bytes > queue.most_bytes) return shed(parcel, parcel.arrived);
  if (&queue == &bound_) ++waiting_[parcel.sender];
  queue.bytes += bytes_of(parcel);
  queue.parcels.push_back(std::move(parcel));
}

Inbox::Queue& Inbox::queue_for(const Parcel& parcel) {
  if (!parcel.sender.is_bound()) return unbound_;
  const auto waiting = waiting_.find(parcel.sender);
  const bool is_one_of_many = waiting != waiting_.end() && waiting->second == kManyOfOneSender;
  const bool is_suspect = parcel.envelope.seal && parcel.arrived < suspect_until(parcel.origin);
  return is_one_of_many || is_suspect ? suspect_ : bound_;
}

void Inbox::suspect(const Origin& origin, Instant now) {
  const std::lock_guard lock(mutex_);
  suspect_until(origin) = now + kSuspectFor;
}

void Inbox::vouch_for(const Origin& origin) {
  const std::lock_guard lock(mutex_);
  if (known_origins_.size() == kMostKnownOrigins) known_origins_.clear();
  known_origins_.try_emplace(hash_of(origin));
}

Instant& Inbox::suspect_until(const Origin& origin) {
  const std::size_t hash = hash_of(origin);
  const auto known = known_origins_.find(hash);
  return known != known_origins_.end() ? known->second : other_origins_[hash % other_origins_.size()];
}

void Inbox::take(std::size_t most, Instant now, std::vector<Parcel>& out) {
  out.clear();
  const std::lock_guard lock(mutex_);
  bound_.longest_wait = now - behind_since_ > kLongestWait ? kShortWait : kLongestWait;
  for (Queue* queue : {&bound_, &suspect_, &unbound_}) {
    for (; !queue->parcels.empty(); queue->parcels.pop_front()) {
      Parcel& parcel = queue->parcels.front();
      const bool is_overdue = now - parcel.arrived > queue->longest_wait;
      if (!is_overdue && out.size() == most) break;
      queue->bytes -= bytes_of(parcel);
      if (queue == &bound_ && --waiting_[parcel.sender] == 0) waiting_.erase(parcel.sender);
      is_overdue ? shed(parcel, now) : out.push_back(std::move(parcel));
    }
  }
}

absl::flat_hash_set<SenderKey> Inbox::take_shed() {
  const std::lock_guard lock(mutex_);
  return std::exchange(shed_, {});
}

bool Inbox::is_empty() const {
  const std::lock_guard lock(mutex_);
  return bound_.parcels.empty() && suspect_.parcels.empty() && unbound_.parcels.empty();
}

void Inbox::shed(const Parcel& parcel, Instant now) {
  ++overloaded_;
  if (shed_.size() < kMostShed) {
    shed_.insert(parcel.sender);
  } else {
    losses_.note_drop(now);
  }
  if (parcel.sender.is_bound()) losses_.note(parcel.sender.number, now);
}

}  // namespace harborline::gateway
