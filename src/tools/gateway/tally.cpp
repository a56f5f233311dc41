#include "gateway/tally.h"

#include <algorithm>

namespace harborline::gateway {
namespace {

constexpr Duration kComplaintLasts = 60s;
constexpr std::size_t kLongestText = 256;

}  // namespace

void Tally::add(const Tally& other) {
  std::ranges::transform(messages, other.messages, messages.begin(), std::plus{});
  std::ranges::transform(refusals, other.refusals, refusals.begin(), std::plus{});
  for (const auto count : {&Tally::unbound_reports, &Tally::reports_after_loss, &Tally::answered,
                           &Tally::unanswered, &Tally::bound_senders, &Tally::unbound_senders})
    this->*count += other.*count;
  if (std::chrono::abs(other.clock_offset) > std::chrono::abs(clock_offset))
    clock_offset = other.clock_offset;
  complaints.insert(complaints.end(), other.complaints.begin(), other.complaints.end());
}

void Complaints::note(const std::string& sender, bool is_bound, std::string_view check,
                      std::string_view fault, Instant now) {
  Book& book = is_bound ? bound_ : unbound_;
  const Book::key_type key(sender.substr(0, kLongestText), check);
  if (!is_bound && book.size() >= kMostUnbound && !book.contains(key)) return;
  auto& [complaint, last] = book[key];
  complaint = {key.first, is_bound, key.second, std::string(fault.substr(0, kLongestText)),
               complaint.messages + 1};
  last = now;
}

std::vector<Complaint> Complaints::current(Instant now) {
  std::vector<Complaint> all;
  for (Book* book : {&bound_, &unbound_}) {
    std::erase_if(*book, [&](const auto& entry) { return now - entry.second.second > kComplaintLasts; });
    for (const auto& [key, entry] : *book) all.push_back(entry.first);
  }
  return all;
}

}  // namespace harborline::gateway
