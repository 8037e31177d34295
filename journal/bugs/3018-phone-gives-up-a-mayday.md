Status: fixed

# 3018: A mayday or an answer that is tapped while the phone has lost its radio is never sent again

## Found by
A model that used the pages as a safety officer would.

## How it showed
The page said that it may not have been saved, and waited for another tap. Someone who is running does not look again.

## Cause
A write had one try, and only the page's memory held it.

## Fix
`device/unsent.js` keeps each in the browser's storage before the first try, and tries it each second under one key until the radio takes it or refuses it for good. `busy`, `catching_up` and `storage` are not for good.

- A mayday that waited over 30 s begins with how long, as the radio dates it by its arrival. That changes the body, so a conflict then means that an earlier try was saved.
- A waiting acceptance is dropped if the radio's answer has changed or it has called mayday since. An `unable` is never dropped. The page reads and then writes, so an answer from a handset between the two is overruled. Only a conditional write on the node would close that.
- My first version dropped such an acceptance with its key. An old test showed that a late copy of it then undid a later `unable`. The key is now kept, and used up by the next answer.
- It also let a second tap overtake a slow first one, which another old test caught. A tap now waits for the try before it.

## Test
`unsent.test.js` has six tests, and all fail on `431e3c65`. Three older tests looked for the words of a single try, and now keep the radio out of reach for as long as they look.
