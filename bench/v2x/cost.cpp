// What a standard message of forty objects costs.
#include <fmt/format.h>

#include "tests/v2x/samples.h"
#include "v2x/sdsm.h"

namespace harborline::v2x {
namespace {

constexpr int kMessages = 2000;

// The best of several passes, so that another program's turn on the core doesn't count.
double microseconds_each(const std::vector<Bytes>& messages, const auto& work) {
  Duration best = Duration::max();
  for (int pass = 0; pass < 30; ++pass) {
    const Instant began = BootClock::now();
    for (const Bytes& message : messages) work(message);
    best = std::min(best, BootClock::now() - began);
  }
  return 1e6 * seconds(best) / kMessages;
}

void measure(Format format) {
  Report report = samples::report_with(40);
  std::vector<Bytes> messages;
  while (messages.size() < kMessages) {
    report.measured += 100ms;
    messages.push_back(messages_of(report, {format}, samples::kStation).front());
  }
  const double decode_us = microseconds_each(messages, [&](const Bytes& message) {
    format == Format::kSdsm ? void(sdsm::decode(message)) : void(cpm::decode(message, dictionary_of(format)));
  });
  Translator translator = samples::translator_for({format});
  const double translate_us = microseconds_each(
      messages, [&](const Bytes& message) { translator.translate(message, samples::kNoon); });
  fmt::print("{:11}{:5} B, decoded in {:.2f} us, made a report in {:.2f} us\n", name_of(format),
             messages.front().size(), decode_us, translate_us);
}

}  // namespace
}  // namespace harborline::v2x

int main() {
  using enum harborline::v2x::Format;
  for (const auto format : {kCpm211, kCpm241, kSdsm}) harborline::v2x::measure(format);
}
