// The programs that events go to.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

namespace harborline::events {

// Returns once the receiver has confirmed the event. Throws Error, with the cause.
using Send = std::function<void(const std::string& body)>;
// Gives a Send for a run of events, and may throw the same. After a failure it is asked again.
using Receiver = std::function<Send()>;

// These two throw Error for settings that can't be right. They contact nobody yet.
// The token's file may be empty, for none.
Receiver webhook(const std::string& url, const std::filesystem::path& token_file);
Receiver mqtt_topic(const std::filesystem::path& settings);

}  // namespace harborline::events
